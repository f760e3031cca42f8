# The next drain merged two rules with no files that earlier drains had kept apart (partly fixed)

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** Rules for A and for B on an empty dataset were drained to `C|D`, and chose C and D. When C was drained, the first moved to D. A later file had one copy.

**Cause.** The rule still allowed D, so it did not need C. With no locks nothing is taken, and a rival's store is only ranked last.

**Fix.** [Two such rules are no longer reworded](empty-rules-merge-at-only-usable-store.md), so the first drains wait for the operator.

**Still open.** A rule that was reworded while it was alone, and has a neighbour but no files at the next drain, moves to that neighbour's store if it allows no other. To leave it stuck would not last: with no lock at the old store, its next try cannot tell that it is leaving one. That was reasoned, not tried.

**Test.** `tests/catalogue/test_later_data_stays_apart.py`, `test_rules_with_no_files_on_the_same_data_are_left_to_the_operator`, seen to fail without the fix. `test_a_reworded_rule_with_no_files_is_not_drained_onto_a_newer_rules_store` is the expected failure.
