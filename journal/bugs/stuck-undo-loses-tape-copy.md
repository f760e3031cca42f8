# A stuck rule with two clauses for tape lost a tape copy

**Found by** an independent test of deletion, by a model.

**How it showed.** It came back from an undo with no quota, and one of its two tape copies was deleted.

**Cause.** `would_meet` compared the copies with each clause's count alone. It also took two copies at one site for two sites.

**Fix.** A tape copy may go only if the others are in enough places for its clause and for all that vie with that clause for a store.

**Cost.** A stuck rule may keep a copy more than it needs.

**Test.** `tests/catalogue/test_twins.py`, `test_a_stuck_rule_keeps_a_tape_copy_for_each_of_its_clauses`. It failed without the fix. The
reproducing script no longer shows the bug.
