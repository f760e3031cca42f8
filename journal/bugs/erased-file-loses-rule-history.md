# An erased file's history lost the rules above it

**Found by** an independent test of rules and quota, by a model.

**How it showed.** Only its replicas' events were left.

**Cause.** The history followed the memberships of today.

**Fix.** Triggers note each membership that ends, and the history follows those too, up to their end. Each membership has the time when it began, and rules that had ended by then are left out.

**Cost.** A row for each ended membership, kept as long as events. Those that ended before the upgrade are unknown. Each new membership takes 8 bytes more. One from before the upgrade is taken to be as old as its file.

**Test.** `tests/catalogue/test_nothing_missed.py`, `test_a_file_keeps_the_history_of_the_rules_that_were_above_it` and `test_a_file_does_not_have_the_history_of_a_rule_that_ended_before_it_joined`. Seen to fail without the fix. The script that showed it now passes.
