# A scheduled downtime was reported as a failure, or as a lost file

**Found by:** an independent test of the clients, by a model

**How it showed:** Upload and download exited 1, and the download said "It has no available replica".

**Cause:** `/v1/downloads` left the replica out with no reason, and an upload was refused as unsupported.

**Fix:** The listing says which stores are `away`, and the upload is refused with the detail `store_away`. Both count as
unanswered, which gives 75.

**Cost:** None.

**Test:** `tests/cli/test_single_failures.py`, `test_a_downtime_asks_for_a_repeat`. It failed without the fix. Its script exited 0
afterwards.
