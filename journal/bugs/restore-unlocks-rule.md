# A rule that was locked after the backup came back unlocked, and lost its tape copy

**Found by:** an independent test of earlier leads, by a model

**How it showed:** It expired as soon as deletion resumed.

**Cause:** Only later ends were carried over.

**Fix:** A lock is carried over too, in that one direction.

**Cost:** None.

**Test:** `tests/launcher/test_restoring_again.py`, `test_a_lock_and_the_issuer_are_kept_and_all_other_changes_are_listed`. It
failed without the fix. The reproducing script is clean afterwards.
