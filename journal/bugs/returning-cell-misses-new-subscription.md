# A subscription that was added while a cell was away missed datasets made just after its return

**Found by** an independent test of several cells, by a model, as a lead. The test below then showed it.

**How it showed.** A dataset that was made before the cell had caught up never got the rule. The same went for a subscription that had been switched on.

**Cause.** A cell takes calls as soon as it answers, and its steward follows the grid a little later. What came in between counted as older than the change.

**Fix.** Before a transaction offers a collection to the subscriptions, it asks cell 0 whether a person has changed any since its own revision. If so, it is run again once the cell has that.
Dating the collections afterwards was weighed: it would compare two clocks, and the evaluator may have passed them by then.

**Cost.** Outside cell 0, one read of cell 0 for each transaction that makes collections or changes their metadata. A cell that gets no answer goes on by the grid that it has.

**Test.** `tests/cells/test_clocks_apart.py`, `test_a_cell_that_has_missed_a_subscription_takes_no_collection_until_it_has_that`. It failed without the fix.
