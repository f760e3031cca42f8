# A second rule in one transaction was accepted beyond the quota

**Found by** an independent test of rules and quota, by a model.

**How it showed.** A subscription's second rule on a container was accepted, and stuck for good.

**Cause.** Counting wrote what the first rule paid into units that both plans shared.

**Fix.** `Unit` is frozen.

**Cost.** None.

**Test.** `tests/catalogue/test_what_is_paid.py`, `test_a_second_rule_of_one_transaction_is_not_credited_with_what_the_first_pays`. Seen to fail without the fix. The script that showed it now passes.
