# `erase --list` left out what a "delete after" will erase

**Found by:** an independent test of clients and the operator's tools, by a model, as a lead.

**How it showed:** The list had datasets' lifetimes and no such rule, unless one DID was asked for. `dataset lifetime DID forever`
said only that the dataset has no lifetime.

**Cause:** Such an order has no row of its own until it begins.

**Fix:** The list goes on with every such rule that has force. The other command says that the dataset will still be erased.

**Cost:** The list is longer.

**Test:** `operations/test_erasing.py`, `test_the_list_of_all_erasures_has_those_that_a_rule_will_begin`, which failed without the
fix.
