# Three ways in which a short fault failed or stalled calls

**Found by** a model that tested 0.6.

| Bug | Cause | Fix |
|---|---|---|
| `frozen-standby-stalls-look-ups`: 5 s | During a detour a look-up asked only the standby, which was the frozen node | It asks the primary too after 60 ms |
| `search-fails-in-switch-over`: 503 | A page was read in a snapshot with no retry | `Database.read_unpinned` repeats it |
| `busy-refusals-as-failover-ends`: 503 | Calls that were held inside a line were timed with the outage | A line times none that was inside when it was excused |

**Cost.** None that we know of.

**Test.** `tests/catalogue/test_brief_faults.py`.
