# Just after a store's outage, a second job's start failed the first job's sound upload

**Found by** an independent check of a record of clients' calls, by a model.

**How it showed.** The first job's PUT got 201, and its `finish` "failed its check or ran out of time". Neither was true.

**Cause.** [Each repeat at a store that is down](repeated-upload-gets-its-path-again.md) replaced the earlier try, so that repeats would not use up the open attempts. A store that is back still counts as down for a while.

**Fix.** With ample room, a try is replaced only once ten are open. The refusal names that cause too.

**Cost.** Up to ten paths of a file take room during an outage.

**Test.** `tests/transfers/test_upload_copies.py`, `test_a_second_job_leaves_the_first_its_path_at_a_store_that_only_counts_as_down`. It failed without the fix.
