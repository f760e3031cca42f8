# A pending upload that a power cut took left its dataset in silence

**Found by:** a review of the fixes to uploads and quota, by a model

**How it showed:** By reading: it was given up, not listed as lost, if it was missing before any try at its copy, or cut short after one.

**Cause:** Only a missing upload with a try on record counted as having arrived.

**Fix:** An upload that is seen whole and must then wait is recorded. That record or a try counts for every later fault, in the one place
that ends uploads. If the store is silent from the claim on, only the client knows whether its PUT succeeded, so it now says so: `finish` takes
`written`, which Kestrel's client always sends, and which makes a like record. A claim by Rucio's client says it by its state A.

**Cost:** A table, and one more statement when uploads end. A pending upload that was cut short on its way in, and not afterwards, becomes a lost file too,
since the two look alike. Against [other bytes of the full size](wrong-bytes-spend-the-name.md) the writer's word does not count. A program that does not send `written` has not said that its file was ever written, and such a file is still given up.
Kestrel's client now needs a server that knows the field.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_a_pending_upload_that_a_power_cut_takes_is_a_lost_file` and the one after it, and
`tests/scenarios/test_silent_uploads.py` with the real client. They failed without the fix.

**Tried and failed:** Taking every pending upload that is missing for lost. A client may ask after a PUT whose outcome it does not know, and in
the fault test that left rules stuck on files that had never been written.
