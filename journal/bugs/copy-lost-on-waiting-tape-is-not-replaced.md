# A copy that was lost on a waiting tape was not replaced

**Found by** an independent test of the fixes to tape copies, by a model.

**How it showed.** A dataset waited for a tape, and one file's copy on the old tape was lost. The file stayed a copy short, though a disk of its rule was free.

**Cause.** [A file was placed alone](new-file-waits-behind-draining-tape.md) only if it had no lock at the old tape, and a bad copy keeps its lock.

**Fix.** Only a lock on an available copy makes a file wait.

**Cost.** While such a rule is stuck, files are evaluated in smaller groups.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_copy_that_is_lost_on_a_waiting_tape_is_made_on_disk`.
