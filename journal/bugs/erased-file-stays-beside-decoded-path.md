# An erased file's bytes stayed if its adopted path decoded to another replica's

**Found by** an independent comparison with version 0.2, by a model.

**How it showed.** `odd/a%41` and `odd/aA` had different bytes, and one size and date. The first was erased and stayed, and approving it as a dark file deleted nothing.

**Cause.** A replica at the decoded path counted as a possible other name whatever its content, and only size and date could tell the two apart.

**Fix.** It counts only if its file has the checksum that the store has just given for the doomed path. A server that decodes twice would have given the replica's.
A dark file at such a path still waits for an operator, whose approval now takes it. The first fix dropped that wait, which an older test noticed.

**Test.** `test_an_erased_file_goes_though_its_path_decodes_to_that_of_a_replica_with_other_bytes` in `tests/audit/test_sites_files.py`.
