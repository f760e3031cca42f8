# `finish` said that an upload had not arrived at a store that had just lost its mount

**Found by:** an independent check of a record of clients' requests, by a model

**How it showed:** The answer was `failed`, and the upload was listed 39 s later.

**Cause:** The check looked at the marker and then at the file, and believed one "not found". The mount had gone in between.

**Fix:** It asks through `Looks.facts`, as the verifier does, which looks at the marker and the file once more. The answer is then
`pending`. It does not wait for a data server that may be away: `failed` ends nothing, and has the client write again while it has the
bytes.

**Cost:** Two more requests for an upload that is not found.

**Test:** `tests/audit/test_brief_unmount.py`, `test_a_claim_is_not_refused_by_a_store_that_lost_its_mount_just_after_showing_it`, which
failed without the fix.
