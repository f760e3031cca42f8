# Repeats of an upload that overlapped wrote past a tight store's capacity

**Found by** an independent test of the fixes to uploads, by a model.

**How it showed.** Four jobs sent the same 16 MB to a store of 20 MB. Its disk held 22 to 25 MB while they shared their paths, and 50 to 60 MB while each replaced the others'.

**Cause.** Each job had URLs for a whole batch, and the books had room for one job's.

**Fix.** A repeat [waits for a job that is alive](../held-attempts.md). One that finds an upload `pending` at a slow store may still send the file again, into room of its own.

**Cost.** At a store that may run short of room, a call for each batch every 1.5 s.

**Test.** `tests/scenarios/test_parallel_uploads.py`, which failed without the fix, and `test_a_try_is_replaced_only_once_its_job_has_gone_silent` in `tests/transfers/test_upload_copies.py`.
