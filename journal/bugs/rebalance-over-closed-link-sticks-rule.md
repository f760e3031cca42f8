# A rebalance picks a store that no link reaches, and a rule that was OK is stuck

**Found by** an independent test of daily operations, by a model.

**How it showed.** The only other store that a rule allowed had no link from the old one, and no way round. The rebalance began, and the rule was stuck.

**Cause.** A cut link only ranked a store lower.

**Fix.** Each file must pass `reaching.obstacle`, by its own cell's view, for each rule's source.

**Cost.** A store that cannot be read now is not rebalanced, unless the files have another copy.

**Test.** `tests/cells/test_rebalancing.py`: `test_a_store_that_nothing_leads_to_is_refused`.
