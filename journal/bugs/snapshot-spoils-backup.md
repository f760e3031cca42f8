# A cluster put back from a snapshot wrote into its old backup folder

**Found by:** an independent test of the operator's tools, by a model

**How it showed:** The status was well, and the folder no longer restored.

**Cause:** Cuts were counted by the series' name, so those made for another folder let the count catch up.

**Fix:** Cuts are counted for each life of a server. A disk that is put back begins a new life, so the old one's count stays short
for good. The backup also begins a new series if the folder has a timeline whose number is given again.

**Cost:** A cut has one more field, which version 0.2 cannot read. Its own cuts are judged as before.

**Test:** `tests/launcher/test_continuous_backup.py`, `test_a_disk_that_was_put_back_does_not_spoil_the_backup`, and
`tests/launcher/test_backup_faults.py`, `test_a_timelines_number_that_is_given_again_begins_a_new_series`. It failed without the
fix. The reproducing script is clean afterwards.

**Not built:** A random name for each series was considered. Machines with folders of their own would still need to agree on it,
or count apart.
