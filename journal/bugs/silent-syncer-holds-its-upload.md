# A process that falls silent in mid-sync holds up its upload

**Known issue (stuck or slow).** If a process is frozen, or its machine dies or is cut off, while it has an upload open at XRootD for a sync, that upload stays pending until the server drops the connection.

**Status: open.**

**Found by** an independent test of [synced uploads](../synced-uploads.md), by a model.

**How it showed.** At the stand-in, another process took the turn, and could neither sync nor check the file. Nothing wrong is confirmed, and a process that is killed frees the file at once.

**Cause.** The lease passes on, but XRootD lets nobody else open the name. By its source it drops no idle connection by default, and notices a dead machine only by TCP's keepalive, after two hours on Linux.
A site can shorten that with `xrd.network kaparms`.

**Not taken.** The lock is on the name, so a second move would escape it. But the silent process could then wake and truncate a file that is listed.

**Test.** `tests/transfers/test_synced_uploads.py`, `test_a_syncer_that_falls_silent_with_the_file_open_holds_nothing_up`.
