# Drains, one after another, merged two copies into one

**Found by** an independent test of deletion, by a model.

**How it showed.** Rules for A and for B were each reworded by a drain. A third drain then sent one of them to the other's copy.

**Cause.** Only a rule that allowed no other store was kept from other rules' copies, and a reworded rule allows many.

**Fix.** Every rule that leaves a draining store reads where other rules have, or have chosen, a separate copy (`policy/neighbours.py`), and such rules take turns. A rule that a drain reworded is marked, and is stuck rather than share.

**Cost.** A drain makes copies that it used to save. Beyond 20,000 files, it [surveys them first](drain-samples-large-rule.md). Rules that 0.2 reworded have no mark, so they share if no other store fits.

**Test.** `tests/transfers/test_drained_neighbours.py`, `test_drains_in_turn_never_merge_rules_that_named_two_stores`. Seen to fail without the fix. The script that showed it now passes.

**Not chosen.** Keeping a moved rule pinned to its new store was considered: it could then not leave a destination that fails or fills.
