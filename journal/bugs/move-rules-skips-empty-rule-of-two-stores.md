# A refusal advised `--move-rules` for a rule that it does not move

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** A rule with no files asked for 2 copies of `A|B`. The manual and the refusal of A's removal said that a drain with `--move-rules` would move it. The drain stayed blocked.

**Cause.** A drain rewords only an expression that allows nothing but draining stores, with files or without. The texts promised more.

**Fix.** The refusal, the drain's report and the manual name `kestrel rule move`, which works. The drain still does not move the rule.

**Not done.** Adding `--to` to such a rule. Later data could then leave B, which its owner asked for and nobody is draining.

**Test.** `tests/catalogue/test_later_data_stays_apart.py`, `test_a_rule_that_needs_two_draining_stores_keeps_both_until_it_is_moved_as_advised`. Seen to fail without the fix. `test_a_rule_with_no_files_for_both_of_two_stores_is_moved_when_one_is_drained` is the expected failure.

**How it ended.** Fixed by [heirs](../heirs.md). Heirs are added whenever too few stores stay. `test_a_rule_with_no_files_for_both_of_two_stores_is_moved_when_one_is_drained` in `tests/catalogue/test_later_data_stays_apart.py`.
