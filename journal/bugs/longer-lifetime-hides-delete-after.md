# `kestrel dataset lifetime` named a later date than a "delete after" would keep

**Found by** an independent test of erasures and rules, by a model.

**How it showed.** It said only "will be ERASED in 365d", and the data went at the rule's date.

**Cause.** It asked for the other orders only when a lifetime was cancelled.

**Fix.** It always asks, and says that another order may erase the data sooner.

**Cost.** One more call.

**Test.** `tests/operations/test_erasing.py`, `test_the_list_of_all_erasures_has_those_that_a_rule_will_begin`.
