# One upload wrote 1.47 times its store's capacity

**Found by:** an independent test of the fixes to uploads and quota, by a model

**How it showed:** While it settled, the copy that reads it was let in beside two others.

**Cause:** Every leftover of a file that was not yet listed took no room.

**Fix:** One account of an upload's room, in `consequences._stored`: twice its size from its start until the client's path is
deleted. That is the client's path, and either a reservation, the try in flight or the copy. With no room for a third copy, the
bytes are read directly.

**Cost:** Failed tries at the copy count too, until the file is listed and they go. Migration 0170.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_an_upload_takes_its_size_twice_at_every_stage`. It failed without the
fix. The reproducing script passes.
