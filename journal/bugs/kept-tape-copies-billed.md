# Tape copies that were kept for an undo were billed to the file's owner

**Found by** an independent test of clients' histories, by a model.

**How it showed.** She held 30 kB of a limit of 25 kB, for copies that another account had paid for, and could not upload.

**Cause.** They were kept by `keep_until`, which also marks a fresh upload.

**Fix.** The replica has no mark. Its deletion is put off until the erasure's next step, for an hour at most, and the reaper finds that out
before it checks a witness. A file's end queues the deletion again, and each pass of a drain brings it forward. A mark from 0.2 is cleared
when its time is up.

**Cost.** The reaper reads each kept file from the catalogue once an hour.

**Test.** `tests/catalogue/test_tape_for_undo.py`, `test_they_are_not_billed_as_uploads_and_go_at_once_when_it_is_final`. It failed without
the fix. The reproducing script no longer shows the bug.
