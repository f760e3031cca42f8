# A restore in place of a backup from before 0.6 ended the watch

**Found by** a model that tested release 0.6.

**How it showed.** When the server next went back, deletion went on.

**Cause.** `restore --in-place` migrated, but did not begin the watch.

**Fix.** It begins it as a start does.

**Cost.** None.

**Test.** `tests/launcher/test_own_server.py`, `test_a_backup_from_before_the_watch_is_doubted_and_watched`
