# A rule never left a store that failed fewer than ten files

**Found by** an independent test of transfers, tape and caches, by a model.

**How it showed.** A rule for two files stayed STUCK at a store that spoiled each copy.

**Cause.** Only a tripped breaker led to relocation, and that takes ten different files.

**Fix.** A rule also leaves a store that has been blamed for one of its tasks, again and again, for `transfer.relocate_after`. It goes back to one that it left only after ten times that, since the files may fail everywhere.

**Cost.** One file that cannot be written moves its whole dataset.

**Test.** `tests/transfers/test_leaving_stores.py`, `test_a_rule_leaves_a_store_that_fails_its_few_files` and `test_files_that_fail_everywhere_are_not_soon_sent_back`. Seen to fail without the fix.
