# A small rule that fitted was refused for good as too long

**Found by** the fault test, under seed 64307.

**How it showed.** A rule for one copy got `TookTooLong` after 3.7 s, at about the time of an API process's restart.

**Cause.** By the code, only a shared batch of writes gives that message in the API. It does so when a transaction could not be had for 3 s though the catalogue commits. But such a batch's work is limited to 2 s, so it cannot have been too long. What it waited for in that run was not traced.

**Fix.** The API gives the wait's own 503, which is safe to repeat.

**Cost.** None.

**Test.** `tests/unit/test_merged_writes.py`. The seed was [run once more](../fault-testing/runs.md), with no breach.
