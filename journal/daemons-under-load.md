# Movers, reapers and the evaluator under load

**Status:** in use. Small rules' median under load fell by over half, and a deletion costs the reaper about a fifth less.
A copy costs the mover what it did. The aim was to halve both costs, and was missed.

## Method
The mix with `--quick --lifetime 6 --duration 15 --without check`, and without look-ups unless stated, on 16 cores of a 32-core
AMD EPYC VM whose other cores were busy, with Python 3.14. Hooks in the daemons counted calls and timed each copy's stages for ten seconds.
Every figure is of one run. Only runs that were side by side compare closely.

## All changes to the daemons together
Two clusters side by side at K = 45, each with two movers, one reaper and one evaluator:

| | Before | After |
|---|---|---|
| Small rules: median, p99 | 1.49 s, 2.30 s | 0.66 s, 1.01 s |
| Reaper: cores, µs a deletion | 0.74, 541 | 0.58, 416 |
| Its handshakes and transactions, for each deletion | 0.050, 0.018 | 0.001, 0.013 |
| Movers: cores, copies a second | 1.07, 1,926 | 1.02, 1,843 |
| Their signatures for each copy | 0.22 to 0.29 | 0.27 to 0.38 |
| Kestrel and its catalogue, ms for K = 1 | 101.2 | 96.5 |

The reaper's changes were not timed apart. It claims every half second on a busy cluster. One reading serves a whole claim, and drops
the files that need nothing. And a connection sends the next waiting request as soon as its answer is whole, without waking a task first.

## Where small rules waited
We had blamed the mover. At K = 100 its stages took 0.35 s of a median of 1.85 s. About 5,600 files stood in the evaluator's small lane,
while the evaluators used a quarter of a core each.

The queue counts a rule on an empty dataset as one file, and the evaluator counted it as none. So a full transaction looked short, and the
evaluator paused for 0.2 s and reported no arrears. That held each to about 2,500 files a second. Both now count alike.

| K = 110 with 6 stores, one run after the other | Files in the lane | Small rules: median, p99 |
|---|---|---|
| Another lane as soon as one is full | 14,000 | 2.66 s, 6.34 s |
| And counting alike | 900 | 1.08 s, 2.61 s |

The first row was our wrong guess ([patch](daemons-under-load/lanes.patch)): no transaction seemed full. It was taken out again.
With it, two tests of back-pressure ran out of datasets before they were refused.

The mover also paused twice, to read new tasks and to commit their paths. Its batch now starts when tasks arrive, which they do every 0.15 s.
At K = 100 the median wait for a path went from 129-152 ms to 42-119, and for the record from 146-164 to 105-138. The price is
smaller batches, and so more signatures, which probably ate what the trimming of a copy gained.

## Handshakes fed an overload
With all 16 cores full at K = 130, the daemons made 0.05 to 0.27 handshakes a file, against about 0.01 otherwise. Any request that had
waited a quarter of a second opened a connection, which slowed the store further. A store whose handshakes are slow while it still
answers now gets about four a second from each process. One that answers nothing is treated as before, since long copies may hold all its connections.
In another overloaded run, at K = 170 on 32 shared cores, there were 0.02 to 0.09. No pair of runs shows what this gains in K.

## What did not help
**Naps.** We thought that waking was the cost. A mover sleeps only 0.26 times a copy, however. With a nap of 4 ms in every 5 that fell to 0.11, and
a copy went from 543 µs to 567, and a deletion from 494 to 610, side by side at K = 20.

A mover spends 65% of its time in the interpreter and 13% in the kernel, over 300 Python calls a copy. The largest part that could go, asyncpg's
checks of each array element's type, is 3%. Halving it would take driving copies by stages in compiled code, or stores that accept several requests in one write.

## The benchmark's tools
This gain is not Kestrel's. Side by side at K = 25 with look-ups, the stores went from 0.94 cores to 0.71, and the load from 0.44 to 0.41.
The stores make bare system calls from open folders, which no longer wakes Go's watchdog, and keep a smaller heap. The load stops
opening a connection for each upload to a store that answers nothing; Kestrel sees no difference, since those uploads never arrived.

## Large files
Before these changes, at K = 50, a deletion cost the stores 1.65 DELETE, 0.75 GET, 0.65 COPY and 0.65 HEAD, with 5.5 kB written and as much read, for files of
about 8.5 kB. That is unchanged, and K for large files was not measured again. A copy within a store could use the store-wide token for reading and save a signature.
