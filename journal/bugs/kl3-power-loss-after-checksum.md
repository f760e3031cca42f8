# A power cut after the checksum lost a confirmed, sole upload

**Found by:** the fault test; shown at a real XRootD by an independent test of storage, by a model

**How it showed:** The upload was `available`, the store's power was cut, and a read got 404.

**Cause:** XRootD syncs neither at the end of a PUT nor before a checksum, and an upload was listed at once.

**Fix:** The copy of a file that has no other waits in the state `archiving`, as one in a tape's buffer does, until the store's
`settling` is over. The verifier then reads it, and lists it. If it is gone the file is lost, its uploader has only heard
`pending`, and the client's path is tried as a source. Rucio's client never asks again, so its claim is not answered until then. After nine
minutes, or if the store is down, it gets a 503, and it tries three times. At tape the claim waits only for the settling in the buffer.

**Cost:** A new file is unreadable, and its rules wait, for 10 minutes by default. A large one is written a third time to be read.
`kestrel upload` waits that long. Rucio's client waits that long **for each new file in turn**, and reports a failure, for an
upload that Kestrel then finishes, if it takes over 28 minutes. It makes no call after its last file, so one wait for all is not possible.

**Test:** `tests/transfers/test_upload_copies.py`, `test_a_sole_upload_is_listed_only_once_it_has_settled_and_been_read`. It
failed without the fix. A copy of its script that sets `settling` to 60 s and follows a pending upload exited 0 afterwards.
For Rucio's client: `tests/rucio/test_daily_work.py`, `test_an_upload_succeeds_only_once_its_store_has_settled`, which failed without the fix, and
`tests/transfers/test_upload_troubles.py`, `test_rucios_client_is_answered_only_once_its_upload_has_settled`.
