# A drained store could not be removed after a rule with grouping NONE was planned there

**Found by** an independent test of rules and quota, by a model.

**How it showed.** "still in use: replicas 0, locks 0, rules 1".

**Cause.** The rows that said where such a rule's quota was reserved were never dropped.

**Fix.** They go with its reservations, and a migration drops the old ones.

**Cost.** None.

**Test.** `tests/catalogue/test_what_is_paid.py`, `test_a_rule_whose_files_go_alone_keeps_no_store_in_use_by_its_plan`. Seen to fail without the fix. The script that showed it now passes.
