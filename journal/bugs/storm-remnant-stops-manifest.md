# At StoRM, one broken write made `audit manifest` fail

**Found by:** an independent test of the connectors, by a model

**How it showed:** It gave only the heading, and exit code 75.

**Cause:** Such a file has no checksum, and one error ended the listing.

**Fix:** There a file with no checksum is read, for the manifest and for `recover`. It is listed rather than left out, since it
may be a whole file that was written past StoRM.

**Cost:** Kestrel reads those files.

**Test:** `tests/drivers/test_dialects.py`, `test_a_broken_upload_at_storm_has_a_size_and_no_checksum`. The check that was added
calls the new method, so it shows nothing without the fix. The reproducing script is clean.
