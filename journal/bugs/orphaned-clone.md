# A clone outlived its Patroni, and removed the live data folder

**Found by** an independent test of failover, by a model.

**How it showed.** A stalled `pg_basebackup` woke after the node had been cloned again, failed, and cleaned up by path.

**Cause.** Nothing ended a clone when Patroni was killed, and all clones used one path.

**Fix.** Each clone has a draft with a name of its own, and ends with its Patroni. The next one removes old drafts.

**Cost.** None.

**Test.** `tests/launcher/test_clone.py`,
`test_a_clone_is_the_data_folder_only_when_it_is_whole_and_one_left_behind_harms_no_other`. Seen to fail without the fix. The
reproducing script looked for the clone in the data folder. A copy that looks in the draft, and is otherwise the same, is clean.
