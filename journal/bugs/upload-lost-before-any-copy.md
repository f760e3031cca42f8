# A pending upload that a power cut took left its dataset in silence

**Found by:** a review of the fixes to uploads and quota, by a model

**How it showed:** By reading: it was given up, not listed as lost, if it was missing before any try at its copy, or cut short after one.

**Cause:** Only a missing upload with a try on record counted as having arrived.

**Fix:** An upload that is seen whole and must then wait is recorded. That record or a try counts for every later fault, in the one place
that ends uploads.

**Cost:** A table, and one more statement when uploads end. One that Kestrel never saw whole, as its store was silent from the claim on, still
counts as never having arrived. Its client was told only `pending`, or 503, and its dataset could not be closed.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_a_pending_upload_that_a_power_cut_takes_is_a_lost_file`. It failed without the fix.
The one after it shows what is left, as an expected failure.

**Tried and failed:** Taking every pending upload that is missing for lost. A client may ask after a PUT whose outcome it does not know, and in
the fault test that left rules stuck on files that had never been written.
