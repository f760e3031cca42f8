# `download --overwrite` never replaced a wrong file that was a hard link to a right one

**Found by** an independent test of the clients, by a model.

**How it showed.** Every repeat said "Another of these files has the same place on this disk".

**Cause.** A place was known by its inode alone.

**Fix.** It is known by its folder and its name too, whatever the case.

**Cost.** One more `stat` for each file.

**Test.** `tests/cli/test_files.py`, `test_overwriting_replaces_a_wrong_file_that_is_a_hard_link_to_a_right_one`. It failed without the fix.
