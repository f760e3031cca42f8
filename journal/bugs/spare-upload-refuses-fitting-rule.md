# A spare upload refused a rule that `quota list` said would fit

**Found by:** an independent test of the fixes to uploads and quota, by a model

**How it showed:** For `upload.keep`, an upload that a rule kept elsewhere counted against other rules, and its owner could not
remove it.

**Cause:** Held bytes were excused only beneath the new rule, and `left` ignored them all.

**Fix:** A counter has the finished uploads of files that a rule keeps elsewhere. They count against uploads, so cannot pile up,
and against no rule. `left` takes off the other held bytes.

**Cost:** One more counter, and migration 0172, which rewrites the counters' table.

**Test:** `tests/catalogue/test_what_is_paid.py`, `test_an_upload_that_a_rule_keeps_elsewhere_counts_against_uploads_and_no_rule`.
It failed without the fix. The reproducing script passes.
