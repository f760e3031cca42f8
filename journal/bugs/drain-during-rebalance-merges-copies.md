# A drain merged two copies while the rule was being rebalanced for another dataset

**Found by** an independent test of [a fix](rebalance-to-filling-store-merges-copies.md), by a model. It was never released.

**How it showed.** The dataset ended with one copy, at the rebalanced store, though a third was free.

**Cause.** That fix let a rule always go back to the store of its rebalance. But a move is the whole rule's, so this also held for datasets that it never had there.

**Fix.** The way back only overrides a preference. What a drain bars stays barred.

**Cost.** None.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_rebalance_of_one_dataset_lets_no_drain_merge_anothers_copies`. It failed without the fix.
