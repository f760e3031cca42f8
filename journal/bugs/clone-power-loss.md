# A clone that lost power before it was synced was trusted

**Found by** an independent test of failover, by a model.

**How it showed.** The node started with an empty file for a table, later led, and 750 of 2,000 rules were gone.

**Cause.** `pg_basebackup` wrote into the data folder, and `pg_control` being there was taken for a finished clone. It is written
last, but synced in any order.

**Fix.** `ha/clone.py` fills a draft, and renames it durably once `pg_basebackup` has synced it and ended with 0.

**Cost.** None.

**Test.** `tests/launcher/test_clone.py`,
`test_a_clone_is_the_data_folder_only_when_it_is_whole_and_one_left_behind_harms_no_other`. Seen to fail without the fix. The
reproducing script looked for the clone in the data folder. A copy that looks in the draft, and is otherwise the same, is clean. Only
that script cuts the power.
