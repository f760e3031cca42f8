# A rule's copies took the room of an accepted upload

**Found by:** an independent test of the fixes to uploads and quota, by a model

**How it showed:** The upload's copy then failed for ever.

**Cause:** Only other uploads counted it twice.

**Fix:** One account of an upload's room, in `consequences._stored`: twice its size from its start until the client's path is
deleted. That is the client's path, and either a reservation, the try in flight or the copy. Uploads now also take the mover's
gate on a store's room, and need room even where a lock pays their quota.

**Cost:** Uploads to a store with a capacity commit one batch at a time.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_an_upload_takes_its_size_twice_at_every_stage`,
`test_uploads_that_start_at_once_take_no_more_room_than_there_is` and `test_an_upload_that_a_lock_pays_for_still_needs_room`. They
failed without the fix. The reproducing script passes.
