# A tablespace's folder stopped every clone

**Found by** a model that read the code, as a lead.

**How it showed.** After a disk had been set aside, pg_basebackup refused the tablespace's folder, which was not empty.

**Cause.** Only the data folder is set aside.

**Fix.** The clone makes a folder of its own within that one, and touches nothing that is there. Such a folder goes when its disk
is discarded.

**Cost.** The first disk's files in the tablespace stay until an operator removes them.

**Test.** `tests/launcher/test_clone.py`, `test_a_tablespaces_folder_that_is_in_use_is_left_alone_and_stops_no_clone`. Seen to
fail without the fix.
