# Two rules that asked the same chose different stores (partly fixed)

**Found by** the project's own list of known bugs.

**How it showed.** A store opened between a rule on a container and one on its empty dataset. Files then got two copies for one.

**Cause.** The later rule knew the earlier only through its luck and its copies.

**Fix.** A new rule prefers the stores of one with the same clauses above each of its datasets.

**Cost.** One or two more statements for each batch of rules on collections. Only 20 rules of each collection are read, and none for a container of
over 500 datasets. A rule still avoids a store that has meanwhile become full or unwell, on purpose: that costs a copy, and gets the data
safe sooner.

**Test.** `tests/transfers/test_full_stores.py`, `test_rules_that_ask_the_same_share_their_store_though_another_has_opened_in_between`. It
failed without the fix.
The test there of a store that `was_full_in_between` shows what is left, as an expected failure.
