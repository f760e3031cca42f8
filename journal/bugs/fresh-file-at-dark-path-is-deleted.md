# A new file was deleted for the dark stub that had had its path

**Found by** an independent test of erasure and deletion, by a model.

**How it showed.** A job was run again, and wrote over its stub after both dumps. The output was deleted 4 s later.

**Cause.** Dumps and approvals were counted against the path, whatever lay there.

**Fix.** The probe records size and date. A file that differs from them, or is dated after its first dump, starts afresh. The [last look](../last-look.md) compares once more.

**Cost.** A store whose clock is ahead may need further dumps. One more PROPFIND for each dark file that is deleted.

**Test.** `tests/audit/test_last_look.py`, `test_the_audit_leaves_what_has_taken_a_dark_files_place` and `test_a_file_that_is_younger_than_its_dumps_needs_two_more`.
