# A resumed import left datasets short

**Found by:** an independent test of the clients, by a model

**How it showed:** Files that had joined a dataset since the interruption were in none, and lost copies.

**Cause:** The progress file knew a finished batch by its names alone.

**Fix:** The progress file is gone. Each run reads all of Rucio, and skips only the replicas that Kestrel lists already.

**Cost:** A resumed run reads Rucio's catalogue again. `--progress-file` is gone.

**Test:** `tests/audit/test_import_again.py`, `test_a_resumed_import_sees_members_that_joined_meanwhile`. It failed without the
fix. The reproducing script now exits with 0.
