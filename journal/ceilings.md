# Two ceilings at K = 160 that were not the cores

**Status:** both are lifted. K = 165 now ends because 32 cores are full.

## The problem
K = 130 held on 24 of 32 cores. At K = 160 the API refused a fifteenth of all calls, and the movers were 35 to 40% busy on average.
We first guessed that the busiest store's slots were held across the batches' pauses. They were not: it had 144 copies running, of 1,000 allowed.

We found both causes by printing each process's CPU and arrears, the scheduler's reasons for holding a lane up, and samples of PostgreSQL's waits.
Each row is one run of 15 s at K = 165, on an otherwise idle 32-core AMD EPYC VM. The first had a busy host, and one mover and one reaper fewer.

| Code | Calls that failed | Copies a second | Cores in use | What waited |
|---|---|---|---|---|
| Before | 43,886 | 1,973 | 20.1 | One mover had 8,530 copies in hand |
| With the patient hand-over | 33,366 | 3,770 | 25.8 | 12.5 transactions at any time, for accounts' locks. The evaluators were 21,000 files behind, and a quarter busy |
| And the shared lock | 3,699 | 4,832 | 29.6 | Look-ups' fences, for the WAL. Everything, for a core |

## A swamped mover could not ask for help
To hand a store over, or share it, a mover pauses it and waits for its copies. After 1.5 s it gave up for 30 s. A mover that is behind has thousands of copies
in hand and needs longer, so the one that most needed help never got it. [An earlier fix](shared-stores.md) had allowed for a few long copies, but not for this.
The wait now lasts while the copies keep ending, up to 8 s. Help is also sought sooner, at 600 copies a second and anything over the mean mover's load.

Bounding the copies in hand would shorten the wait, but needs one more fair barrier in the scheduler. It was not built.

## The busiest account's lock
A charge locks its account from the last check until its commit is flushed. By Zipf's law the busiest account is in nearly every batch of every API process
and evaluator, so all those commits went one at a time. More machines would have made that worse, since a standby lengthens each commit.

| Option | Verdict |
|---|---|
| Allowances for each process | What shards will need. Too much for one database |
| Longer pauses, and so fewer batches | Only moves the ceiling |
| **A shared lock for a small charge that is far from its limit** | Kept |

We had [rejected the last](cheap-transactions.md) as inexact, since any number of charges can commit while one is paused. That was wrong. Those that commit later
are the ones that must allow for the paused one, and they do:

1. A charge shares the lock only if it is at most the limit divided by 8 × `max_connections`, and its check leaves an eighth of the limit free.
2. Of any charges that commit, take the one that was checked last. Each other was then either visible to it, or held the lock too.
3. At most `max_connections` hold the lock, so together they fit into that eighth.
4. Every other charge, and every change of a limit, takes the lock alone, and so sees them all.

On separate machines, before this change, 45 to 83 sessions waited for those locks at K = 150 and 200, and no small rule finished.

The limit stays exact to the byte. With 500 connections and 100 TB, a batch may add 25 GB for one account and still share. An account that has used over three
quarters of a limit commits one batch at a time, as before. That would be a ceiling again if it were also the busiest.
