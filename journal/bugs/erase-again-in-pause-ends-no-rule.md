# An erase in a pause, during an earlier one's window, never ended its owner's rules

**Found by** an independent test of erasures and rules, by a model.

**How it showed.** The erasure went on waiting for its owner's own rule after deletion was resumed.

**Cause.** A repeated order takes over the window of the first, and so counted as begun. In a pause nothing had begun it.

**Fix.** It takes over the window only if its owner has no rule on the DID. Otherwise it is scheduled like a first order.

**Cost.** Such a repeat starts the window anew.

**Test.** `tests/catalogue/test_several_orders.py`, `test_an_erase_that_is_repeated_in_a_pause_ends_the_rules_since_the_first`.
