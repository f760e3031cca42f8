# A pending upload that a power cut took left its dataset in silence

**Found by:** a review of the fixes to uploads and quota, by a model

**How it showed:** By reading: it was given up, not listed as lost, if it was missing before any try at its copy, or cut short
after one.

**Cause:** Only a missing upload with a try on record counted as having arrived.

**Fix:** A pending upload that is missing always becomes a lost file, unless its owner replaces it. A try at its copy now counts
for every fault, in the one place that ends uploads.

**Cost:** A client that claims what it never wrote, while the store is silent, leaves a lost file to be written off. One that is
the wrong size and was never seen whole cannot be told from a bad upload, and fails.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_a_pending_upload_that_a_power_cut_takes_is_a_lost_file`. It failed
without the fix.
