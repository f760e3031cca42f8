# A rebalance whose new store filled ended on another rule's copy

**Found by** an independent test of placement, by a model.

**How it showed.** A rule for `A|B|C` was sent from A to B, and an upload filled B. The rule went to C, where another rule had its copy. Five of 16 files were left with one copy, and all was OK.

**Cause.** The evaluator's check that copies stay apart ran only for drains and undos. So did the planner's. The same held for a rule whose store was full, failed or stopped matching.

**Fix.** The check runs for every move that the owner did not ask for. While a rebalance is under way, the rule may join no copy that is older than the rebalance, and may always go back. A store that stops matching now leaves a move on record. For that, and for a full or failing store, a copy of the rule's own is preferred.

**Cost.** Such moves read the other rules of each file. A rule that first chooses another's store is placed twice.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_rebalance_whose_new_store_fails_goes_back`. It and the two tests after it failed without the fix.

**Tried or weighed.** Making it binding for a full or failing store too was weighed. That rule is not met where it is, and cannot go back. It would stay stuck although a store that its owner named has every file, against the promise that a rule is met once its sites are reachable. So there the copies still merge if no other store fits.
