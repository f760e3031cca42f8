# What a copy costs the mover

**Status:** in use: paths are committed ahead of slots, one transaction does all of a round's writes, and the scheduler is pure. The catalogue's
cost for a bulk copy fell by about two fifths. The mover's own fell by only a tenth, and [sharing a store](shared-stores.md) lifts its ceiling.

## The problem

At K = 300 the movers make 11,500 copies a second. A copy cost a mover 430 to 510 µs, against a floor near 150: two requests at 44,
a third of a signature at 35, two changes of a file at 10, and something for deciding.

A copy took its slots and then waited for its path. So the batches that began copies could pause for only 40 ms, and each mover ran five
kinds of them: beginning and recording, each for light and heavy work, and settling. A profile of the mix gave transactions 23% of the
mover, handshakes 5%, and the scheduler about 5%.

All runs below shared a 32-core AMD EPYC VM that other work kept at a load of 30 to 80, on Python 3.14. The same code cost from 379 to 689 µs a copy
within a quarter of an hour. So **versions ran side by side, and only figures in one row compare.**

## Paths ahead of slots

| Option | Verdict |
|---|---|
| Lengthen the pause, and change nothing else | A slot then makes five copies a second. Simulated, 60 slots at 50 ms a copy make 240 a second, where bulk work could make 960. |
| Each flow prepares some files ahead | Not built. It helps only long flows, and most flows in the mix have a few files. |
| Each destination has a stock of prepared files | Not built. Files from one slow source fill the stock, so it needs a bound for each link, and becomes the next option. |
| Raise each limit by the copies that ended in the last tick | Not built. A 100-file rule on a narrow window needs five rounds to get going, and every lane needs a counter. |
| **A copy books the part of its stay in which it needs a slot** | Chosen. Simulated as above: 480 a second with halves, and 840 with quarters or eighths. |

A copy that should take d seconds books d / (d + 0.25) of a slot, rounded up to an eighth. The policy that picks files is unchanged, and
counts bookings where it counted copies. A long copy, an unmeasured lane and a sick store book whole slots, so nothing is prepared ahead for them.

Bookings are estimates, so a second, small stage enforces the stores' limits exactly. It keeps the same fifth free, and serves the share with the
fewest copies running, or a newcomer would wait behind a quarter of a second of prepared bulk work. A path that gets no slot is
forgotten, not left for the reaper, since no store has heard of it. A mover that dies leaves up to eight times as many open paths as before,
which its successor checks and discards.

## What each change gained

`python -m benchmarks.transfers busiest --files 30000`: one mover, one rule, three sources. CPU for each copy in µs, mover + catalogue.

| Run | Before | Paths ahead, one transaction | And tokens ahead | And the trimming |
|---|---|---|---|---|
| 1 | 487 + 209 | 495 + 120 | 504 + 135 | 435 + 112 |
| 2 | 379 + 126 | 428 + 86 | | 380 + 82 |
| 3 | 689 + 305 | 628 + 183 | | 580 + 171 |

"Before" is commit `5a97347`. In runs 2 and 3 the last column also has a quarter of an hour of other changes to the product.

- **Paths ahead and one transaction** took 32 to 43% off the catalogue, and **nothing off a saturated mover.** We had expected it to. Transactions are now 7 to
  9% of it, but bulk batches had been fairly large already, and the second stage costs something. In the mix at K = 20 with one mover, a
  copy went from 790 to 710 µs, and the catalogue from 1.32 to 1.18 cores while the big rule made a quarter more copies. Small rules' median rose from 0.45 to 0.74 s, and their p99 from 1.0 to 1.6.
- **Tokens ahead.** Copies that waited for slots started one or two at a time, and so had a signature each. They now join a token when they
  are prepared. Signing fell from 8% of a profile to under 3%, with one signature for 12 copies. The run could not show so small a gain.
- **The trimming** gave about a tenth: a lane admits a slot's worth of copies in one turn, a report that arrives whole is not parsed for
  progress, and paths are built and quoted less often. Its parts were not timed apart.

What is left is flat. Writing two requests is a sixth, the event loop with reading and TLS an eighth, transactions 9%, the scheduler's steps 7% and
the collector under 1%. The interpreter has two thirds of it all, in some 800 calls a copy before the trimming. So the floor would need the two requests driven without a
coroutine for each copy, which we did not try.

| Other benchmarks, side by side | Before | Now |
|---|---|---|
| `idle`: a 10-file rule's median and p99 | 0.12 s, 0.28 s | 0.13 s, 0.25 s |
| `contention`: the store's copies a second | 465 | 523 |
| Its small rules' median and p99, for another account | 0.26 s, 1.7 s | **0.44 s**, 1.6 s |
| The same, for the giant's account | 0.24 s, 1.5 s | **0.47 s**, 1.1 s |
| Its medium rules | 10.2 s, 5.2 s | 7.5 s, 4.7 s |
| `crowds popular`: all 1,000 rules are OK after | 41 s | 28 s |
| Another account's median and p99 meanwhile | 0.14 s, 0.69 s | **0.20 s, 1.3 s** |
| `bandwidth`, two runs: the slowest of seven links, which was always the same 40 MB/s one | 92%, 87% | **74%**, 90% |
| The other six | 94 to 99% | 96 to 99% |

The higher medians are the price of the longer pause, which a small rule meets twice on a busy mover. The p99 in `popular` probably comes of larger batches
of files with 2,000 locks each. We found no cause for the 74%: a third run, with no partner and at a load near 60, gave all four links into the hub 90 or 91%, and in simulation, with requests of 25 to 300 ms, look-ahead at 0.2 s came
within a few points of short batches without it, or did better.

## The bounds on heavy work

They now count only copies that wait for their paths, over a round five times as long, so they were raised: bulk work from 32-256 to 64-500, and an account from 96-256
to 200-500. These were reasoned, not tuned. The old signal was the time of a whole transaction, which now depends mostly on its size. The new one is the
time to open it, and must last three ticks. Bulk work also keeps half as many copies as ordinary work makes, or a mover that is always busy would starve large rules.

## The pure scheduler

It had read the clock and set timers, and four other modules wrote its fields. Now it takes the time as an argument and returns actions. It draws no numbers, and
keeps its sets in dicts, so `tests/unit/test_scheduler.py` replays a storm exactly from a seed. The simulation showed one fault: when a quick link
suddenly slowed, its running copies still counted as eighths, and paths were prepared and given back for as long as they lasted. A copy now counts as whole after a second.

Not done: the mover still judges stores' health, moves rules and evicts caches, in modules of their own, and still runs 16 loops. Idle ones make no
transaction, except the leases' roll and the poll for tasks, and an idle mover costs what it did. Whether the window, the ramp and the loans are all needed was not measured again.

## What would reopen this

A quiet machine on which the bounds can be tuned at K = 300, or movers that take over a fifth of its CPU there.

## Bulk work did not give way

The first runs of the mix on a quiet machine missed K = 100. The big rule got 3,700 copies a second, more than the whole mix,
the movers were at 70 to 97% of a core, and a third of the small rules were late. Two guesses had been wrong. A full mover still opens
a transaction promptly, since its loop's turns are short, so that delay does not show it. And a bound on waiting copies is no bound
on their rate: 64 places and a round of 30 ms let 2,000 a second through. Bulk work now also has a rate, which the mover's own CPU time lowers.
