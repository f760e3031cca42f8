# An upload whose syncs keep failing is never taken to another store

**Known issue (stuck or slow).** While each sync at an XRootD fails, or takes longer than 20 s and a second for each 10 MB, an upload there stays pending and gets no guard copy. Each try leaves another copy of it at that store.

**Open.** With failing syncs it came with [one sync for each path](../one-sync.md): version 0.6 confirmed the upload by a guard copy in 2 s. With slow ones 0.6 waited too, but made no copies.

**Found by** a model that tested that fix at real XRootD servers.

**How it showed.** With every `fsync` failing, an upload of 3 MB had seven paths at its store after a minute, and none at two idle stores that sync. It was confirmed 5 s after the fault ended. An `fsync` of 25 s, on a sound disk, holds it up in the same way.

**Cause.** An upload is a source only once it is sealed, and a path whose sync has had no good result is given up before that.

**Not built.** To carry it to another store, as is done for one that has no room. Its own store's next copy would then be listed with no sync, since the file is saved, and [could bear witness from memory](unsynced-copy-bears-witness-from-memory.md).

**Test.** `tests/known/test_lasting_doubts.py`.
