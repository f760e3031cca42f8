# A trial that outlived the real cluster hid its revocations from a restore

**Found by** an independent test of restores, by a model, as a lead from reading.

**How it showed.** The real cluster suspended an account and took a file after a trial had been restored. Both stopped, the trial last. A new cluster that went to an earlier moment with `--trust-backup` had the account active, and did not list the file.

**Cause.** Of the series that it had not seen, it read only the one that ended last.

**Fix.** It reads the end of each. The first to end counts whole. Keys, downtimes and markers are taken from the others only if they changed them later, unless the backup is too old to say.

**Cost.** One more load, and one more database, for each unseen series.

**Test.** `test_a_trial_that_outlived_the_real_cluster_hides_none_of_its_revocations` in `tests/launcher/test_restoring_further.py`.
