# The retry of a stuck rule at the upgrade merged two copies

**Found by** a reading of [the fix for drains](drain-outruns-record-of-ended-rules.md), by a model.

**How it showed.** Under 0.2 an erasure had ended a rule with a copy at U, and another rule was stuck for quota at T, which was being drained. It got quota just after the upgrade, and moved to U. The undo left one copy for two.

**Cause.** The retry did not wait for [the record](drain-merges-with-rule-of-last-release.md) of the ended rules' stores to be worked out.

**Fix.** It waits, as drains do.

**Cost.** If that work keeps failing, no stuck rule is tried again. A rule that leaves a full store, and a retry that was set aside, do not wait.

**Test.** `tests/catalogue/test_copies_stay_apart.py`, `test_the_retry_of_a_stuck_rule_at_the_upgrade_waits_until_the_ended_rules_copies_are_known`. Seen to fail without the fix.
