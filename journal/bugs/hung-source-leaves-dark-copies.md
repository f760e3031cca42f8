# A source that hung left dark files at an XRootD destination

**Found by:** an independent test of storage, by a model

**How it showed:** Copies were given up, deleted and forgotten. When the source answered, XRootD made their files.

**Cause:** A DELETE that found nothing was taken to prove that nothing would come, though the request was alive and its token
good.

**Fix:** A path that was never listed stays in `loose_paths` until the reaper has seen it empty after its last token ended. A copy
that was given up is looked at after 12 s, and then at doubling intervals. Bytes that are found are listed as `deleting` and need
a witness; those of no file are deleted directly. The table is apart from the file's row, so such a path takes no room and holds
up no drain.

**Cost:** A row for an hour, and about ten look-ups, for each failed copy. One or two look-ups for each upload and scratch copy.

**Test:** `tests/transfers/test_loose_paths.py`, `test_a_copy_that_its_store_makes_long_after_it_was_given_up_is_deleted`. The
table that it looks at is new, so it cannot run without the fix. Its script exited 0 afterwards.
