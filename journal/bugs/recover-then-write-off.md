# A file whose good copy `kestrel recover` had named could be written off

**Status:** it cannot happen, since [a write-off destroys nothing](../write-offs.md). The guard below, and its test, are gone.

**Found by** an independent test of restores, by a model.

**How it showed.** Files moved from A to B and back after the backup. No dump was judged after the restore. `recover` named their good paths and exited with 0, a download found them lost, and a write-off was accepted with the bytes still on disk.

**Cause.** `recover` only prints such a path, so the write-off did not know to ask for it.

**Fix.** That of [write-off-after-restore](write-off-after-restore.md): a write-off waits for a dump of each store, and then for a dark file of the same name. The reproducing script passed in an independent test of that fix.

**Cost.** See that page.

**Test.** `test_a_file_that_has_moved_is_written_off_at_no_step_of_the_search` in `tests/audit/test_write_offs_after_restore.py`.

**Tried, or left.** An empty dump still lifts the refusal: see [empty-dump-way-out](empty-dump-way-out.md).
