# An early look made XRootD cache a wrong checksum, and a right upload failed

**Found by:** an independent test of storage, by a model

**How it showed:** At a real XRootD, 2 to 4 of 40 slow uploads failed with the right size and another checksum.

**Cause:** The verifier asked for the checksum of a file that was still being written. The cached sum was then believed unread.

**Fix:** An unclaimed upload is asked for its size first. A wrong checksum at the right size on disk counts only once the bytes
have been read.

**Cost:** One more request for an unclaimed upload. Kestrel reads an upload whose checksum really is wrong.

**Test:** `tests/audit/test_looks.py`, `test_no_checksum_is_asked_for_while_an_upload_is_short`,
`test_a_stale_checksum_fails_no_upload`. Seen to fail without the fix. The reproducing script is clean.
