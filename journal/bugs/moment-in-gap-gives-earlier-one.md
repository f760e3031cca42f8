# `--to` a moment in a gap gave an earlier one

**Found by:** an independent test of the operator's tools, by a model, as a lead

**How it showed:** A moment up to a minute after any span's end was given that end, although the backup went on.

**Cause:** The rule for the backup's end was applied to every span.

**Fix:** It holds only for the last span of a series.

**Cost:** None.

**Test:** `tests/launcher/test_backup_folder.py`, `test_a_moment_in_a_gap_is_refused_however_short_that_is`. It failed without the
fix.
