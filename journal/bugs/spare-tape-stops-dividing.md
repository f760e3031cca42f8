# A spare tape store kept a dataset from being divided among disks

**Found by** an independent test of transfers, tape and caches, by a model.

**How it showed.** One copy on tape and one on disk stayed stuck at a full disk beside an empty one.

**Cause.** The stores of all clauses were pooled, so two tapes passed for the two copies. Also, of a container that is kept together only the largest dataset was weighed.

**Fix.** `decisions/placing/leaving.py` judges each clause by its own stores and places, and weighs all that the rule keeps together. A dead store, or one that the rule could not move to, offers no room. A cache offers what it can evict.

**Cost.** None.

**Test.** `tests/transfers/test_leaving_stores.py`, `test_a_spare_store_of_one_clause_does_not_keep_another_from_dividing` and `test_a_container_that_is_kept_together_is_divided_though_each_dataset_would_fit`. Seen to fail without the fix. The script that showed it now passes.
