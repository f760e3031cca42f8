# After the upgrade, a dropped setting kept a cluster with a lost catalogue from starting

**Found by** an independent test of upgrades, by a model.

**How it showed.** A cluster of 0.3 was once started with `deletion.earlier_reading`. After the upgrade and the loss of its catalogue, `kestrel up` failed with "There is no setting", so nothing could be restored.

**Cause.** The plan keeps what a new catalogue is founded with, and the migration dropped the setting only from the catalogue.

**Fix.** Each start drops the settings that no longer exist from the plan, and from its grid.

**Cost.** None.

**Test.** `tests/launcher/test_last_release.py`, `test_a_folder_with_a_setting_that_is_gone_is_upgraded`.
