# A drain merged two copies beside a rule that 0.2 had ended

**Found by** a reading of the code, by a model.

**How it showed.** An erasure under 0.2 had ended one of two rules with a tape copy each. After the upgrade, a drain of either store and an undo, there was one copy.

**Cause.** Such a rule has no [former locks](undo-guesses-former-locks.md), so nobody kept off its copy, and it did not know that it had lost one.

**Fix.** The upgrade works out the record (migration 0481; in 0.3 the evaluator did, and every drain step asked whether it was done):
the stores that a clause names, and else the unlocked copies, shared out so that as many as possible have a rule of their own.

**Cost.** One pass over those files in the upgrade. A spare copy may be taken for a rule's, which errs towards more copies.
If a rule had a choice of disks and 0.2 has deleted its copy, nothing tells where that was, and it comes back like a new rule.

**Test.** `tests/catalogue/test_copies_stay_apart.py`, `test_a_drain_keeps_apart_from_a_rule_that_the_last_release_ended`.
Seen to fail without the fix.
