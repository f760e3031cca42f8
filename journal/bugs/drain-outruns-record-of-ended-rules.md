# A drain at the upgrade merged two copies, before those of an ended rule were known

**Found by** an independent test of the fixes to placement, by a model, as a lead from reading.

**How it showed.** Under 0.2 an erasure had ended a rule with a copy at U, and another rule was stuck at T, which was being drained. After the upgrade the expirer ran first, and moved that rule to U. The undo left one copy for two.

**Cause.** Only the evaluator waited for [the record](drain-merges-with-rule-of-last-release.md) to be worked out, and not for a part of it that had been set aside.

**Fix.** Both wait until none of it is left.

**Cost.** If that work keeps failing, no drain goes on and no rule follows a change to a store. The status shows it as `work_set_aside`. The retry of a stuck rule [waits too](retry-outruns-record-of-ended-rules.md).

**Test.** `tests/catalogue/test_copies_stay_apart.py`, `test_a_drain_at_the_upgrade_waits_until_the_ended_rules_copies_are_known`. Seen to fail without the fix.
