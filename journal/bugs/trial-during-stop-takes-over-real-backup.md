# A trial while the real cluster was stopped ended the real backup

**Found by** an independent test of the upgrade from 0.4, by a model.

**How it showed.** A restore was tried out with the same `backup.to`. The real cluster then wrote no more, and its own restore took the trial's series unasked.

**Cause.** A cluster went on with its series only if that [had a cut after the trial's first](trial-shadows-real-backup.md). A stopped one has none.

**Fix.** It goes on with the last series of its own server, whatever others have begun. The two are then rivals, and a restore asks which is meant.

**Cost.** The same holds for an old cluster that is started beside its real successor, since nothing tells that from a trial.

**Test.** `tests/launcher/test_backup_folder.py`, `test_a_cluster_takes_up_its_series_again_unless_it_has_gone_back`.
