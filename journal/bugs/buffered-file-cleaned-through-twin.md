# An upload in a tape buffer was deleted as a dark file of the store around it

**Found by:** an independent test of earlier leads, by a model

**How it showed:** Its archival had failed, and two dumps of the outer store listed it.

**Cause:** Only registered files were looked for, so the markers were never asked.

**Fix:** A path that ends like a new file's first copy, at any store, is held, also after an approval.

**Cost:** None.

**Test:** `tests/audit/test_dark_evidence.py`, `test_an_upload_in_a_tape_buffer_is_no_dark_file_of_the_store_around_it`. Seen to
fail without the fix. The reproducing script is clean. Its store is quiet, so the fix of `known-N9-one-list-twice` alone would now hold
the file. A copy in which the operator approves all that is held is clean too.
