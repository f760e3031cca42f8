# The last good base was removed in favour of a damaged one

**Found by:** an independent test of the operator's tools, by a model

**How it showed:** The status was well, and no base could be unpacked.

**Cause:** Nothing read a base back.

**Fix:** A base is verified before it gets its name, and again before anything is removed in its favour. The newest, with its WAL,
is also read from time to time. Damage is reported and made good.

**Cost:** Each base is read at least twice more. The periodic reading takes up to 2% of the time on each machine.

**Test:** `tests/launcher/test_backup_faults.py`, `test_no_base_is_removed_in_favour_of_a_damaged_one` and
`test_damaged_wal_is_noticed_and_made_good`. It failed without the fix. The reproducing script is clean afterwards.
