# Lines: letting in only what can be done

**Status:** in use. It replaces the count of crowds. The goal, 85% of the peak at three and ten times the limit, is [only partly met](../docs/performance/overload.md).

**Problem.** Past its limit the API let in every call, up to a room that holds minutes of work. At three times the limit, `benchmarks.overload` finished 4% of the uploads that it did at the limit,
and had not recovered 90 s after the load fell. A busy loop also gave the catalogue's fence too few turns in its second, so a healthy catalogue was called silent.

All figures are single runs with OpenSSL 3.0, on a shared machine at a load of 90 to 190. In all but that first one, the benchmark's processes had a raised scheduling weight.
The limit was then K = 15 to 20, or about 1,700 look-ups and 370 uploads a second, and the one API process was the narrow place.

## What was tried

| At three times K = 15, for 20 s | Look-ups a second | Uploads | Refusals |
|---|---|---|---|
| A line for each route, whose width follows its calls' time. The clients had 1,500 connections in all, so none was refused | 2,766 | 417 | 0 |
| The same with 3,000 connections a route, and the excess refused at once | 511 | 110 | 4,203 |
| Refusals made before a call is set up, and at most 4,000 a second | 842 | 287 | 2,389 |
| At most 2,000 (K = 13) | 924 | 292 | 1,576 |
| At most 1,500, and reads never refused early (K = 18.7, 30 s) | 709 | 299 | 1,394 |

- **We assumed that a refusal is nearly free. It is not.** The cheapest answer costs 50 µs, one after decoding 90, and a look-up 160. Unpaced refusals made each turn of the loop so long that
  admitted calls crawled, their lines narrowed, and more were refused: at ten times, goodput was 10%. Prompt refusals for all would there have to cost some 7 µs, which is less than their system calls.
- **Refusing a look-up saves little,** and it comes back. So reads wait for their 3 s.
- **Equal widths are not equal work.** Rules were let in at three to seven times their rate at the limit, each with ten copies, and recovery took over 50 s. Their line now aims at less.
- **Look-ups fell by half just past the limit.** The cause is [below](#with-registrars). We guessed that the lines were too narrow. With aims of 0.4 and 1.2 s, three times K = 20 gave 870 look-ups and 251 uploads, against 817 and 339. With 0.8 and 1.5 s it gave 1,086 and 222.
- With one aim at every width, the line whose calls need more turns of the loop would lose everything to the other. So the aim falls as a line widens. That is reasoning, and was not run apart.
- Not built: refusing inside the HTTP parser, which we estimate would save a quarter of a refusal.

A deployment of three catalogue nodes and two API machines, all on two cores, was offered K = 60 by clients with at most 6,000 jobs open. It finished 187 uploads and 776 look-ups a second, against 129 and 604 at K = 6,
which is not known to be its peak. The primary's loss in that flood stopped answers for 10 s. No job failed, and delays were normal within 26 s of the load's fall.

## With registrars

One front and one registrar, at K = 48 for 20 s. These are single runs at a load of about 90, with no raised weight.

| Each on top of the last | Look-ups a second | Uploads | Refusals | A refusal took |
|---|---|---|---|---|
| Lines as above | 283, and 12 at the end | 285 | 432 | 8.3 s |
| Small look-ups have a line of 1,000. A relayed call keeps its place at the front, and the socket to a registrar holds more | 670 | 139 | 828 | 3.6 s |
| A call is relayed however long it has waited. 40 refusals a turn of the loop, not 150 | 928 | 235 | 283 | 9.0 s |

- **Why look-ups fell.** A look-up takes several turns of the loop however few others are inside. Refusals and handshakes made the turns long, so its line narrowed to 50, which made no turn shorter. The refusals that followed made them longer.
- **A busy front must not write.** It did what had waited for over 2 s itself. The profile shows batches being broken up and done call by call.
- Handshakes took a fifth to a quarter of the front's time, since slow answers make clients open more connections.
- **Quick refusals and goodput compete** for a saturated front: the last two rows answer about as many calls in all. We chose goodput. A refusal that has waited 5 s gets a larger share, since Kestrel's client hangs up after 10. That was not run apart.
- Rules are still let in at up to three times their rate at the limit, since no line is narrower than 50.
- In the [published run](../docs/performance/overload.md), up to 2% of look-ups' tries were refused after 3 s. Their line has refused none since.
- Three cells, two fronts and impatient clients, with look-ups at K = 5 and writes at 50: 491 look-ups a second of 500 due, and 108 uploads. Most tries of writes ran out before they were refused. Delays were normal 30 s later.

Ordinary use was tried with two fronts and a registrar. 200 threads of Kestrel's client met no refusal in one cell or three, and four with the catalogue 100 ms away.
That delay came from a proxy, which hides it from the kernel, so the round trip was stated to the processes by a patch. Without the patch, calls took up to a minute, and in one run of two 21 of 200 jobs failed.

## Clients that give up

`benchmarks.impatience`, after a 16 s pause of the API, at 600 calls a second:

| Each on top of the last, unless it says otherwise | Answers a second afterwards | What it showed |
|---|---|---|
| Lines alone | 200 | The queue is in the client, where no line sees it |
| [A ration of calls for the client](impatient-clients/rations.py), not kept | 90 | 6,000 refusals a second did not empty it |
| No pauses between batches while clients hang up | 190 | Handshakes took 64% of the process. They filled each wait for the catalogue, so a read took 30 ms |
| No idle time for handshakes meanwhile | 200 | Calls had only 5 to 20 ms left when they were sent |
| The first 50 calls of a connection are refused | 200 | Few calls arrived. We infer that "newest first" picks the connections of tries that have all but run out |
| Connections that have lasted 0.2 s go first | 470 | |
| Half of the later calls are refused too, not kept | 170 | |

On a quiet machine, the kept version answered about 700 a second in each of three runs, with some 1,200 tries a second still timing out. Without the 50 refusals, two runs of three fell to 260, and one recovered wholly in 16 s.
Denying handshakes all idle time let five hang-ups a second hold an idle process to 50 new connections a second. They now go on while it uses under half a core.
One run of each, at loads of about 50 and 120, answered 260 to 550 a second before and 80 to 560 after.
So [the bug](bugs/KH9-impatient-clients-after-long-pause.md) is milder, and open.
