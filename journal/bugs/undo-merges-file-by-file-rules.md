# Rules that place each file alone came back to one copy

**Found by** an independent test of the fixes to deletion and erasure, by a model.

**How it showed.** A rule for any tape took the copy of a rule for one tape, and its own was deleted.

**Cause.** Neither has stores on record, so the first to be evaluated knew nothing of the other.

**Fix.** Each takes its [former locks](undo-guesses-former-locks.md) again. One that 0.2 ended has no record of those. It knows its
siblings' clauses, and leaves them the copies that they can least do without.

**Cost.** That is only a preference, so three or more overlapping rules that 0.2 ended could still come to share a copy.

**Test.** `tests/catalogue/test_tape_for_undo.py`, `test_rules_that_place_each_file_alone_come_back_to_their_own_copies`. It failed without
the fix. The reproducing script no longer shows the bug.
