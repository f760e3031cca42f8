# A folder that was copied while in use did not restore

**Found by:** an independent test of the operator's tools, by a model

**How it showed:** "recovery ended before configured recovery target was reached".

**Cause:** The last cut was copied after the segment beside it, and so was newer.

**Fix:** The longest copy of the last segment is used. If the replay still ends early, by no more than a minute, it is repeated to
the last commit that it met. Otherwise that moment is named.

**Cost:** A second replay, in this case only.

**Test:** `tests/launcher/test_backup_faults.py`,
`test_a_folder_whose_last_cut_is_newer_than_its_wal_restores_as_far_as_it_is_whole`. It failed without the fix. The reproducing script
is clean afterwards.

**Not built:** A checksum in each cut was considered. It would not help folders of version 0.2.
