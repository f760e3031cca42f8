# Of two Rucio jobs with the same bytes, the one whose path was replaced was refused

**Found by** an independent test of the fixes to uploads, by a model.

**How it showed.** At a store that was short of room, a second job started after the first had its URL and before its first byte. The first wrote the right bytes whole, and exited with 79.
And a replaced job that had lost its cookie was told of success for an edit, on the other's check.

**Cause.** The repeat forgot the first attempt, so its path was never checked.

**Fix.** A claim opens such a path again unless the store shows it short, and it is checked like any other. A path whose URL is under 6 s old is not replaced at all.

**Cost.** The reopened bytes are booked without asking for room, since they lie there already. If the reaper has deleted them first, which needs a settled copy, nothing shows what the job wrote, and it is [told to keep its own copy](reaped-rucio-job-is-refused.md).

**At S3** the reopened attempt has its old final key. By a model's reading, and with no test, no deletion in flight can hit it once it is listed. The attempt is not reopened while a replica that is being deleted has that key.
A deletion aborts the key's unfinished write before it sends its DELETE, so afterwards nothing can be completed there. And once the attempt is open, the key is in use, which the sweeper checks while it holds the file.

**Test.** `tests/rucio/test_tight_stores.py`, `test_a_replaced_job_is_answered_by_its_own_bytes`.
