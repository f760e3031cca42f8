# An upload that was answered `pending` was given up while its data server was away

**Found by:** an independent test of deletion, by a model

**How it showed:** Even in a declared downtime it was abandoned after `verify.patience`, and its good bytes deleted.

**Cause:** Nothing recorded the answer, and the spell of absence ran through downtimes and gaps.

**Fix:** No "not found" counts while a store is closed to reading, and a gap between looks counts for two hours at most. After the
patience such an upload becomes a lost file, whose remains are kept and listed again when they show. A deletion is still taken for
done after the patience, since nobody can tell "away" from "gone". That leaves only a dark file.

**Cost:** Such a file needs a write-off if it never returns. Uploads that were pending before the upgrade have no record.

**Test:** `tests/audit/test_looks.py`, `test_no_upload_is_given_up_in_a_downtime`,
`test_a_pending_upload_that_outlasts_the_patience_is_lost_and_found_again`,
`test_hours_in_which_nobody_looked_do_not_use_up_the_patience`. Seen to fail without the fix. The reproducing script is clean.
