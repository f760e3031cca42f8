# Pauses that follow the whole cluster's load

**Status:** in use. It halves the commits under load. It replaces the cap by a round's time in [cheap-transactions.md](cheap-transactions.md).

## The problem
At K = 50 the catalogue made 2,200 commits a second, or 44 for K = 1, where version 0.1 made 26. Counts of statements showed two causes.

- **Look-ups went in batches of five.** Their pause was at most twice a round, and a round takes about 1.3 ms.
- **New rules never merged.** A process gets about 16 a second. A pause grew only when a round found company, and shrank in each of the five
  rounds in six that did not.

## Options
| Signal for longer pauses | Verdict |
|---|---|
| The time of a round | What we had. A quick catalogue then gets many small transactions, which is what makes it slow |
| The process's own CPU | Not built alone. One process at K = 10 is about as busy as each of ten at K = 130, and only the ten should wait |
| The catalogue's rate of commits | Not built. Its threshold would depend on the catalogue's machine |
| **The CPU of all Kestrel's processes, from their heartbeats, or the process's own if it is nearly full** | Kept |

A pause still grows only while it gains work, so a script that makes one call at a time never waits. A round without company now counts against
the pause only as far as company was to be expected.

## Measured
Single runs of 15 s on 16 cores of a shared AMD EPYC VM, with five API processes. A plain Python loop took from 1.1 to 2.5 ms there, by the host's
other work, so counts say more than times.

| A second | Before, K = 50 | After, K = 60 |
|---|---|---|
| Batches of look-ups | 1,184 | 363 |
| Transactions that add rules | 114 | 48 |
| Other fences and commits | 1,020 | 518 |

At K = 50 the catalogue went from 3.04 cores to 2.42, and the API from 3.41 to 2.81, both under the profiler. Under load a new rule now waits about
100 ms for its batch. At K = 10 a look-up's median was still 5.7 ms, so the level is now squared, which shortens light pauses further.

## What else was tried for the API
Variants ran side by side as API processes of one cluster, so they met the same host and the same traffic.

| Tried | Result | Kept |
|---|---|---|
| Sleeping until the next 12 ms tick, woken only by the catalogue ([patch](api-hot-path/naps-on-ticks.patch)) | Wake-ups fell from 245 a second to 105, and a call from 369 and 386 µs to 353 and 378. We had expected a third | No |
| Collapsing the heap into huge pages | 344 and 352 µs against 351 and 384 | No |
| mypyc on 23 hot modules, by `saturated.py` | A look-up 143 µs against 152, an upload's call 296 against 291. It has no async generators, drops msgspec's class options, and took 2.5 minutes to build | No |
| `SCHED_IDLE` for daemons and stores | Copies collapsed, and look-ups gained nothing. Each process is its own session, and so its own scheduling group | No |
| A lower weight for those groups | Look-ups' p99 67 ms against 82, in separate runs. It would starve the daemons on a machine with other work | No |
| Waking 4 of a batch's callers in a turn of the loop, not 25 | A batch of look-ups took 2.5 and 3.1 ms against 3.9 and 4.0. The p99 did not move beyond the noise | Yes |
| Collecting garbage five times less often | A collection stalled the loop for 45 ms. The one that we counted freed 595 objects. But a flood of refusals does leave garbage, and the overload test saw the API grow by 13 MB, against 6 | No |
| Passing writes to a few processes of their own | Not built. We estimate 11 ms for K = 1, and a commit could no longer ask the kernel whether its client has gone | No |

A call in the mix still costs the API about 330 µs, and that is now the largest part of K. The interpreter has 56% of a look-up, the kernel 20%, and no symbol
but the interpreter's loop has over 5%.

## Two faults of the instrument
Neither is a gain of Kestrel's.

- **The load queued behind itself.** One of its processes was 70% busy at K = 50, and lagged by half a second at 60. Inside the API the look-ups' p99 was 23 ms,
  and the load reported 60. With twice the processes it reported 36. We had blamed checkpoints, vacuums and the host for that tail.
- **The trace's trigger matched a regular expression against every changed file.** That alone was 11% of the catalogue's CPU by `perf`. Version 0.1's plain rows
  need no such trigger, so the comparison was unfair to 0.2. The trigger now keeps the rows packed.
