# One drain merged two copies, if the rule allowed the other copy's store

**Found by** an independent check of a record of clients' requests, by a model.

**How it showed.** Rules for `type=disk` (at A) and for B had one copy, at B, after A was drained, though C was empty.

**Cause.** Placement prefers a store that has the data.

**Fix.** As for [drains in turn](drains-in-turn-merge-copies.md). A rule in its owner's own words shares only if no other store fits.

**Cost.** The same.

**Test.** `tests/transfers/test_drained_neighbours.py`, `test_a_rule_keeps_off_anothers_copy_even_if_it_allows_no_other_store` and `test_two_rules_that_leave_two_stores_at_once_choose_two_others`. Seen to fail without the fix. The script that showed it now passes.
