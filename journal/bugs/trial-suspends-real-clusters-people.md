# A discarded trial's suspensions were carried into the real cluster

**Found by** an independent test of the fixes to restores, by a model.

**How it showed.** The real cluster went back some seconds in its own series. All accounts were suspended, and their passwords withdrawn.

**Cause.** Each series with a higher number counted as a later state to compare with. A trial's begins with everybody shut out.

**Fix.** A series that began beside the chosen one does not count if that outlasted it, or is still this server's own. A successor that merely
overlapped with the old cluster's end still counts.

**Cost.** None.

**Test.** `test_a_series_that_was_outlasted_is_no_later_state_to_compare_with` in `tests/launcher/test_backup_folder.py`.
