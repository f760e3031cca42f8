# After a restore, a dump that arrived out of order allowed a write-off

**Status:** it cannot happen, since [a write-off destroys nothing](../write-offs.md). The guard below, and its test, are gone.

**Found by** an independent test of the fix to write-offs after a restore, by a model.

**How it showed.** A file moved from A to B after the backup. B's stale list was judged as a repeat, and the write-off was refused. B's true list, dated before the stale one, named the file, and the write-off was then accepted.

**Cause.** Only a store's newest dump records dark files, but the write-off counted an older one too.

**Fix.** A dump that was judged after a later one of its store does not count, unless an administrator handed it in empty.

**Cost.** Such a store needs another dump.

**Test.** `test_a_dump_that_is_judged_after_a_later_one_does_not_count` in `tests/audit/test_write_offs_after_restore.py`. It failed without the fix.

**Tried, or left.** Recording the older dump's dark files was not tried, since that bears on what is deleted.
