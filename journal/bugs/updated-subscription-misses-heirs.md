# After a cell's outage, a subscription that is updated and whose store is then drained makes no more rules

**Found by** an independent test of several cells, by a model.

**How it showed.** After an outage of cell 1, a subscription was given the store B, and B was drained with `--move-rules`. New datasets in that cell got no rule.

**Cause.** The date of a subscription's words was by cell 0's clock and was copied as it was. The date of a store's heirs was by each cell's own.

**Fix.** That of [subscription-gets-older-heirs](subscription-gets-older-heirs.md). The matches that waited get their rules at their next try.

**Cost.** None.

**Test.** `tests/cells/test_clocks_apart.py`: `test_a_subscription_has_just_the_heirs_that_were_named_after_its_stores` and `test_the_upgrade_gives_every_cell_the_order_that_cell_0_had`.
