# Second reading: the tests of careful sides and of servers that go back

A model that wrote none of them read each against the diff.

| Test | Verdict |
|---|---|
| `test_own_server`: two cases are `behind` and not `unknown`, and one lowers a commit's number in place of deleting events | Stricter about the writer. But nothing then tested a process that has only looked, when the server loses events or a resumption. **Restored,** as `test_a_process_that_has_only_looked_notices_what_another_wrote_and_the_server_lost` |
| `test_own_server` and `test_continuous_backup` rotate root's password | As strict. It is the documented way in |
| `test_vouched_starts` and `test_deployed_cells` remove `commits/` | As strict. Otherwise the record would answer before the other cells do |
| `test_vouched_starts` also ends its wait if cell 0 is closed | Its promises are asserted as before. In that case a process's memory may close the cell, so it no longer shows that vouching does. Its other case and `tests/cells/test_vouching.py` still do |
| `test_restore_grants_nothing` changes columns to the lax side | As strict. Each column still changes and must be listed. `test_careful_sides` has the other side |
| `test_renewed_markers` | Stricter. It demands one more refusal |
| `test_last_release` and `test_unfinished_work` | As strict. They add the operator's documented step, only for releases up to 0.3 |
| `test_wall_clock` | Two more files may read the time of day, to date lines |
| The testers' scripts find files by both forms of path, and stop waiting at "Nobody can sign in" | As strict. Their verdicts still go by the bytes at the stores |
