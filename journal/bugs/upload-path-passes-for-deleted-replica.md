# A client's path that was not found read as the file's deletion

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** A data server went away just after an upload, and the file was erased. The history said `replica.deleted` within seconds, with both paths on the disk.

**Cause.** "Not found" was believed at once for a path that was never verified, and its event was hidden only beside an available replica.

**Fix.** It is hidden beside one that is being deleted too. A doubtful "not found" is [never a deletion](k36-deletion-done-while-server-away.md), and the path is watched.

**Cost.** None beyond that fix's.

**Test.** `tests/transfers/test_loose_paths.py`, `test_bytes_that_a_deletion_never_found_are_not_called_deleted_and_go_when_they_show`.
