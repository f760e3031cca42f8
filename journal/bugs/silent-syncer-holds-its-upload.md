# A process that falls silent in mid-sync holds up its upload

**Fixed.**

**Found by** an independent test of [synced uploads](../synced-uploads.md), by a model.

**How it showed.** At the stand-in, another process took the turn, and could neither sync nor check the file. Nothing wrong is confirmed, and a process that is killed frees the file at once.

**Cause.** The lease passes on, but XRootD lets nobody else open the name. By its source it drops no idle connection by default, and notices a dead machine only by TCP's keepalive, after two hours on Linux.
A site can shorten that with `xrd.network kaparms`.

**Fix.** Its path [is given up](../one-sync.md), moved back to the client's and copied. The lock is on the name, so the move escapes it. If the silent process wakes, it truncates a file that is never listed.

**Cost.** Such an upload waits 9 s, and is copied once within its store.

**Test.** `tests/transfers/test_synced_uploads.py`, `test_a_syncer_that_falls_silent_with_the_file_open_holds_nothing_up`.
