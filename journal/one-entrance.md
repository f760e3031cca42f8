# One entrance: hold, change in memory, derive the rest

**Status:** in use, in `catalogue/copies/files.py`. A file's state is now [one packed row](one-row.md), and the account is [locked only at the commit](cheap-transactions.md).

## The problem
A copy's completion touches a replica, the state of every lock on it, the totals of its datasets, its store and its
owner, and perhaps two queues. About fifteen operations change files. In Rucio each keeps those in step by hand, and
its production failures show the result: counters that drift, rules that replicate with nothing queued, dataset
summaries that disagree with their files.

## Options
1. **Set SQL for each operation,** as in the [prototypes](schema/). The fastest: about 20 µs of one core to lock a
   file (3 million in 7.5 s on 8 cores). But each operation must know every counter and queue, and the prototypes had
   one counter and no quotas.
2. **Triggers with transition tables.** Nobody can forget them, but a statement that changes both locks and replicas
   fires both triggers on the finished state and counts twice. Rejected on paper.
3. **Load the held files, change them in Python, and compare.** `tallies(file)` says what a file counts towards and
   `needs(file)` what work it needs. The catalogue writes the difference between before and after.

We built 3. The first seeded race test passed at its first run, with counters recounted throughout by separate SQL.
Lost files, tape and erasure needed no counter or queue code of their own.

**The wrong guess was its cost.** We expected 25 µs of Python a file. Locking 400,000 files in one process, on a shared
AMD EPYC VM with a CPython 3.11 built without optimisation:

| Version | Python, µs a file | With PostgreSQL |
|---|---|---|
| Each file judged alone | 44 | 55 |
| Files with the same pattern of change are counted and queued once | 33 | 43 |
| Files with the same locks are also locked and paid for together | 23 | 34 |

So it stays 1.7 times as dear as set SQL on the one operation that is all bulk. Much of what is left is the driver
decoding and encoding arrays. We accept that, since evaluators scale out and the catalogue does not.

## How to hold a file
[one-entrance/trial.py](one-entrance/trial.py): 12 writers, 100 random files of 2 million each, just after a checkpoint,
one run of 5 s.

| Hold | Files/s | WAL bytes a file |
|---|---|---|
| Advisory lock | 349,000 | 0 |
| Row lock | 88,000 | 122 |

A row lock dirties the page of the widest table. Advisory locks need `max_locks_per_transaction` raised, which the
migration checks.

With the hold taken out (`WITHOUT_HOLD=1 pytest tests/catalogue/test_churn.py`), all four seeds failed within 17 s, each
on a counter that differed from its recount. `test_without_the_hold_two_reapers_doom_the_last_copy` forces the worse
outcome.

## How to keep counters cool
The same script: 12 writers each add to about 35 of 4,000 counters, drawn by Zipf, and wait 2 ms as for a standby.

| Counter | Commits/s | p99 | Rows a counter |
|---|---|---|---|
| One row | 189 | 346 ms | 1.0 |
| A random shard of 8 | 1,083 | 26 ms | 6.1 |
| A shard for each backend | 1,300 | 19 ms | 8.6 |
| The lowest shard that nobody is writing | 1,346 | 13 ms | 7.3 |

The last two are equal within the noise. We chose the last because its rows are bounded by the transactions that
commit at one moment, not by every backend there has ever been, and because a frozen process blocks no counter.

## The quota is checked last
Locking the account before planning would keep the lock through the writing of 2,000 locks, and the busiest account
makes a ninth of all calls. So a transaction plans on an unlocked reading, writes, and only then locks the account and
reads again. If a limit is now passed it starts over, and the second reading gives the refusal its numbers.

## A small witness is always read
The first reaper trusted a witness written within the last day, and asked only for its cached checksum. For a file of
a few kilobytes a GET is one request too, so it now reads every witness up to `verify.read_directly`.

## Three million locks on a busy machine
[The manual's run](figures/rules.md) of `benchmarks.big_rules` met the goal of 20 s on a quiet VM. Two earlier runs, on a machine
overloaded with other work, took 30.0 and 42.7 s.
