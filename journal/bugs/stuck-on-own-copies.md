# A rule stayed stuck for the quota that its own copies used

**Found by** an independent test of rules and quota, by a model.

**How it showed.** After a cancelled drain, a rule of 60 kB under a limit of 100 kB never came back to the store that had all its files.

**Cause.** The plan took only the chosen stores as paid. The evaluator takes every lock of the account as paid, leaving or not.

**Fix.** Only a rule that is OK is judged by its totals. Any other is counted, with the evaluator's meaning of paid.

**Cost.** A rule that is not OK has its files counted whenever it is planned again under a finite limit, for up to 15 s. A stuck one that is too large for that is then counted in a transaction that holds nothing and has no such limit.

**Test.** `tests/catalogue/test_what_is_paid.py`, `test_a_rule_recovers_on_its_own_copies_when_a_drain_is_cancelled`, and the one after it. Seen to fail without the fix. The script that showed it now passes.
