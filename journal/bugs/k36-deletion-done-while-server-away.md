# A deletion was recorded as done while its data server was away

**Found by** an independent test of stalls, by a model.

**How it showed.** A server was away for longer than `verify.patience`. The history said `replica.deleted`, and the erased file stayed on its disk.

**Cause.** A second "not found" counted as a deletion, and nothing remembered the path.

**Fix.** Only a deletion that the store confirms, or whose absence it can vouch for, is `replica.deleted`. Any other is `replica.forgotten`, and its path stays loose for a year. The sweeper looks at growing intervals, and has what shows deleted.

**Cost.** About 50 looks for each such path. Its bytes are out of the books meanwhile. An adopted path, or one that shows after a year, is left to the audit.

**Not taken.** Keeping the replica's row: each truly lost file would hold up a drain for ever.

**Test.** `tests/transfers/test_loose_paths.py`, `test_bytes_that_a_deletion_never_found_are_not_called_deleted_and_go_when_they_show`.
