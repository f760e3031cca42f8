# Repeats of an upload that overlapped wrote past a tight store's capacity

**Known issue (broken promise).** At a nearly full store, a repeat takes the room of a job that has been silent for 6 s, as the client of 0.4 is. If that job writes all the same, the store holds more than its capacity for a while.

**Partly fixed.**

**Found by** an independent test of the fixes to uploads, by a model.

**How it showed.** Four jobs sent the same 16 MB to a store of 20 MB. Its disk held 22 to 25 MB while they shared their paths, and 50 to 60 MB while each replaced the others'.

**Cause.** Each job had URLs for a whole batch, and the books had room for one job's.

**Fix.** A repeat [waits for a job that is alive](../held-attempts.md). One that finds an upload `pending` at a slow store may still send the file again, into room of its own.

**Cost.** At a store that may run short of room, a call for each batch every 1.5 s.

Rucio's client renews nothing, but writes as soon as it has its URL. So its path is held for 6 s from then (`test_a_job_that_has_just_got_its_url_is_not_replaced`).

**Open.** The client of 0.4 takes a batch of URLs and says nothing until it has written them. A paused job is as silent, and so is one of Rucio's at S3, which shows no part before its end.
To Kestrel they look like a job that died, and no URL can be revoked. Holding their room for the URL's life would [lock reruns out](retried-upload-takes-room-thrice.md) again.
`test_no_more_urls_can_be_written_than_a_store_has_room_for` is expected to fail.

**Test.** `tests/scenarios/test_parallel_uploads.py`, which failed without the fix, and `test_a_try_is_replaced_only_once_its_job_has_gone_silent` in `tests/transfers/test_upload_copies.py`.
