# An upload that its store could never copy stayed pending for ever

**Found by:** a review of the fixes to uploads and quota, by a model

**How it showed:** By reading: at a store that lists it and never serves it, or never writes again.

**Cause:** `verify.patience` did not apply to the copy.

**Fix:** A try that fails that long after the upload's time, at a store that shows its mount and is not in downtime, ends it. A
pending one becomes a lost file, whose bytes stay and are rescued if they can be.

**Cost:** A file with whole bytes can show as lost.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_an_upload_that_its_store_can_never_copy_ends_and_keeps_its_bytes`. It
failed without the fix.
