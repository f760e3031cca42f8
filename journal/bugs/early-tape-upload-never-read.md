# A sole upload that reached tape before its settling ended was listed unread

**Found by:** a reading of the code, by a model

**How it showed:** In a test, the buffer's bytes were spoilt behind their checksum and archived, and the file became available.
The same held if the verifier was away until the file had left the buffer, or the buffer did not serve it.

**Cause:** Only a copy that was still in the buffer was read. "On tape" with the right checksum listed any other at once.

**Fix:** A sole copy is listed only after a reading that follows its settling, wherever it is by then. One that has left the buffer
is recalled. `finish` gives the settling time for tape too, so `kestrel upload` waits for it.

**Cost:** An upload to tape takes at least the store's `settling`. At a store that archives and evicts sooner than that, each one costs a
recall. If that takes more than a quarter of an hour, Rucio's client gives up its wait and reports a failure, while Kestrel carries on.
If it never succeeds, the file stays pending. Where the tape system checks what it archives and syncs its names, `settling`
can be 0, and none of this happens.

**Test:** `tests/transfers/test_upload_safety.py`, `test_an_upload_that_reaches_tape_early_is_read_back_after_its_settling`. It failed without the fix.
