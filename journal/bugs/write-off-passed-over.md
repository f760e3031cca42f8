# Write-offs went unanswered for a minute while other writes were answered

**Status:** it cannot happen, since [a write-off destroys nothing](../write-offs.md). The guard below, and its test, are gone.

**Found by** the fault test, under seed 64109.

**How it showed.** Six calls were given up, all write-offs of one client: five of files at DISK3 and one at DISK1. They were sent within 4 s, and went through the same faults together.
No promise about data was broken. The record has the order of each call's failed tries but not their times, so these are inferred.

| Seconds | Each call's tries | What was going on |
|---|---|---|
| 0 to 11 | One timed out, and 7 or 8 found no API or lost their answer | One API's machine was shut down, and then the other API. DISK3 restarted |
| 11 to 28 | Three timed out | Other writes were answered, the same account's `declare-lost` in a median of 1 to 3 s |
| 28 to 35 | Four got 503 | The primary was paused, and another took over |
| 35 to 48 | One timed out, and ten found no API | One API was left, and then none |
| 48 to 57 | Two timed out | One API was paused for 5 s. Other writes were answered again from 52 |
| 57 on | The rest got 503, but for one that timed out | The new primary was cut off |

So the 503s were outages, which all writes met. What set write-offs apart was the timeouts in between.

**Cause.** A write-off waited three times for its account's turn at the catalogue's connections: to find the files, to list the dead stores, and to write.
Each time it joined the end of the queue. The APIs were saturated, and one wait took 1 to 3 s, so three outlasted a try of 4 s. The next try then began again, and kept the queue long.
Of the run's 901 write-offs, 161 timed out on their first try. Of the 901 `declare-lost` calls just before them, which wait once, 29 did.

**What it was not.** We suspected the 10 s that a write-off waits for a silent store. But 97 of those 161 had no fault at their store, and write-offs went on timing out after the last fault had ended.
That wait stays: a shorter one would believe a drained store's silence sooner.

**Fix.** The two reads are one, which calls share as look-ups do. Only the write waits for a turn. What a write-off needs to know of the stores is unchanged.

**Cost.** None. A call that names over 100 files still waits twice.

**Test.** `tests/audit/test_write_offs.py`, `test_a_write_off_waits_for_no_turn_of_its_account_before_it_writes`. Both cases failed without the fix.

The seed was run once more, and [failed another check](../fault-testing/runs.md). No call was passed over. Of 545 write-offs, 41 timed out on their first try, as did 75 of 574 `declare-lost` calls.
That machine was far busier: 1,367 calls were never answered, 11 write-offs and 12 declarations among them. So the run shows only that write-offs now fare no worse than other writes.
