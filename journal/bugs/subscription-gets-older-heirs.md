# After cell 0's outage, an updated subscription puts data at an heir that was named before its own stores were

**Found by** an independent test of several cells, by a model.

**How it showed.** After an outage of cell 0, A was drained to B, a subscription was given `A|C`, and C was drained to D. Of 16 new datasets, 6 were kept at B.

**Cause.** The date of a subscription's words was by cell 0's clock and was copied as it was. The date of a store's heirs was by each cell's own.

**Fix.** A reading lists the stores whose heirs had been named before its words, and has no date. Naming heirs anew takes the store off those lists, in the same revision. Migration 1481 makes the lists in cell 0, whose dates were right, and they reach the others as a change to the grid.

**Cost.** None. Rules that were made meanwhile stay where they are.

**Test.** `tests/cells/test_clocks_apart.py`: `test_a_subscription_has_just_the_heirs_that_were_named_after_its_stores` and `test_the_upgrade_gives_every_cell_the_order_that_cell_0_had`.
