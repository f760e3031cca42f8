# Fewer and cheaper transactions

**Status:** in use. The gain in CPU is about a twentieth, far less than was hoped. [The cap on pauses](pressure.md) has since changed,
and [small charges share the account's lock](ceilings.md) after all.

## The problem
K = 300 on 32 cores allows Kestrel and its catalogue about 50 ms of CPU for one second of K = 1, and they took about 160.
Twenty batchers each had their own pause, and six modes let them start early. A prototype with one fixed tick had saved 22%,
but made a script that calls once at a time wait for every tick.

## The floor
[replay.py](cheap-transactions/replay.py) runs the real catalogue code in the batches that K = 300 would make, one transaction
at a time. With [one row a file](one-row.md) it takes 13 to 16 ms of Python and 12 to 15 ms of PostgreSQL, as the VM's speed varies.
Uploads are two fifths of that: 200 of them fall into about 120 datasets, and each dataset brings its own rules, budget and counters.
So even perfect batching leaves the catalogue's side at over half of the whole allowance.

## One rule for all pauses
| Option | Verdict |
|---|---|
| A fixed tick | A lone caller waits, and gains nothing |
| A pause by how busy the process is | Not built. A process with CPU to spare would spend the catalogue's, which on a cluster is the scarce one |
| A pause of a few times what a round takes | Not enough by itself: it slows a lone caller by that factor |
| **That as a ceiling, reached only while calls keep arriving late in the pause** (kept) | No caller passes a number. There are two sorts of patience |

One pair of 15 s runs for each row, on 32 cores with Python 3.14, at K = 100. "After" also has merged creation of datasets, the
check of quota below, and a leaner HTTP client, so the table does not separate those.

| API, movers, reapers, evaluators | Before: ms for K = 1 | After | Look-ups' p99, before | After |
|---|---|---|---|---|
| 8, 5, 4, 3 | 172 | 162 | 619 ms | 57 ms |
| 5, 3, 2, 2 | 130 | 123 | 68 ms | 123 ms |

The first row's "before" was starved by its host. **Fewer processes save a quarter, before and after,** so the rule has not
made the number of processes unimportant, as we had expected. Under load the old batchers were already near their whole pauses.
The look-ups of a process with CPU to spare still go in batches of about 20, by design, since their median must stay low.

Three mistakes were found afterwards:
- **The pause came on top of the round,** so under load a look-up waited up to 18 ms for its batch to start. Batches now start at least every 12 ms.
- **Loops never began to pause.** They looked for a wake-up in the second half of a pause that started at a millisecond, while
  their senders were pausing too. The announcer ran 28 times a second. A wake-up shortly after the pause now counts.
- **A batch that failed was tried in halves, and all answers waited for the last.** A caller that hangs up fails its batch, so under
  overload the delay made more hang up. On eight machines, calls took 20 to 35 s for 100 s after an overload had ended. That run
  also had the convoy below, and we did not separate the two.

## The busiest account's lock
Charging an upload from its start ([payers.md](payers.md)) put the busiest account into nearly every transaction of every API process
and evaluator. Its lock was taken with the batch's writes, and held through a second reading of the budgets and two turns of a busy
event loop. We estimate 10 ms, at 100 such transactions a second for K = 300, which is the whole second.

| Option | Verdict |
|---|---|
| Share the lock when the charge is tiny beside the room | Not built. It bounds the charges in flight, but not those that commit while one is paused, so the limit would no longer be exact |
| Allowances for each process | What shards will need. Too much for one database |
| **Lock and judge in the server, in the message that commits** (kept) | 1.3 ms in the replay, and then the commit. It also saves a round trip |

The test of two charges had to change, since the one that plans first no longer wins. It now holds the account, lets both plan, and sees that both wait.

Sharing one SQL function between the plan and the check brought a bug: an account's totals and a reservation at the first store
got the same key, and one replaced the other. The check at the commit caught the wrong plan, so calls failed and no limit broke.

## Not done
These were the estimates. [All three have since been measured](cheap-writes.md), and only the last was kept.
- asyncpg asks whether each element of an array is itself a sequence, 5,100 times for K = 1. Sending numbers as text should save about 1 ms.
- Making an upload's locks as it starts would spare the evaluator a hold, a reading and a write, or about 2.5 ms. It needs another answer to the race between an upload and a new rule.
- One packed row for a transaction's events should save 0.5 ms and a quarter of the WAL.
