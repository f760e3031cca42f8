# A store was removed though it was the only source of a rule that an undo brought back

**Found by** an independent test of the fixes to undo and drains, by a model.

**How it showed.** The rule came back, and could never make a copy.

**Cause.** Removals and drains looked at the sources of live rules and subscriptions only.

**Fix.** They look at those of the rules that erasures remember too. A drain with `--move-rules` widens them, and a removal is refused until then.

**Cost.** Each pass of such a drain reads the erasures that have ended a rule with a source.

**Test.** `tests/catalogue/test_copies_stay_apart.py`, `test_the_only_source_of_a_rule_that_may_come_back_is_removed_only_once_a_drain_has_widened_it`.
Seen to fail without the fix.
