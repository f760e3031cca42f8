# The next drain merged two rules with no files that earlier drains had kept apart

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** Rules for A and for B on an empty dataset were drained to `C|D`, and chose C and D. When C was drained, the first moved to D. A later file had one copy.

**Cause.** The rule still allowed D, so it did not need C. With no locks nothing is taken, and a rival's store is only ranked last.

**Fix.** [Two such rules are no longer reworded](empty-rules-merge-at-only-usable-store.md), so the first drains wait for the operator.

A rule that was reworded while it was alone can still have a neighbour at the next drain. If it keeps all its data together, the stores that its rivals have chosen now count as taken,
for as long as it has no copy to go by and allows a draining store. So its later tries keep away too. While it lacks a store for that reason, the drain names it and is not done, and the removal is refused.

**Cost.** Such a rule waits for the operator even if it had shared the store with its neighbour, and it keeps every draining store that could meet it. A file that comes meanwhile leaves it stuck, with the reason.
The last step of a drain's pass, and a removal, read the rules that allow the store and may lack one.

**Still open.** Where either rule chooses for each dataset or file, there may be no choice yet to keep away from. The evaluator only ranks a rival's store last, and takes it if no other is left.

**Test.** `tests/catalogue/test_later_data_stays_apart.py`, `test_rules_with_no_files_on_the_same_data_are_left_to_the_operator`, `test_a_reworded_rule_that_waits_keeps_its_store_though_a_file_comes` and
`test_a_reworded_rule_with_no_files_is_not_drained_onto_a_newer_rules_store`, seen to fail without the fixes. The last is still expected to fail for a container.

**How it ended.** Fixed by [heirs](../heirs.md). The check is now made when the files come. `test_a_moved_rule_with_no_files_is_not_drained_onto_a_newer_rules_store` in `tests/catalogue/test_later_data_stays_apart.py`.
