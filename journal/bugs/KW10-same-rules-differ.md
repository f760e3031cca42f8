# Two rules that asked the same chose different stores

**Found by** the project's own list of known bugs.

**How it showed.** A store opened between a rule on a container and one on its empty dataset. Files then got two copies for one.

**Cause.** The later rule knew the earlier only through its luck and its copies.

**Fix.** A new rule takes the stores of one with the same clauses above each of its datasets, even if they are full or unwell by now. Both then leave
such a store in the usual way. So does a dataset that joins a container.

**Cost.** One or two more statements for each batch of rules on collections. Only 20 rules of each collection are read, and none for a container of
over 500 datasets. The later rule waits at a sick store as long as the earlier does, up to 12 hours. It still goes elsewhere if it has no quota there,
or an operator has closed the store.

**Test.** `tests/transfers/test_full_stores.py`, `test_rules_that_ask_the_same_share_their_store_though_another_has_opened_in_between`. It
failed without the fix, as did the one there of a store that `was_full_in_between`. `test_rules_that_ask_the_same_leave_a_full_store_together` follows both to the end.
