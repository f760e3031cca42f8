# At tape, Rucio's client was told that a file was safe, with no look at it

**Found by:** an independent test of the fixes to uploads, by a model

**How it showed:** The buffer's bytes were spoilt during the settling, as by a power cut, and `rucio upload` exited 0.

**Cause:** `is_safe` went by the time alone.

**Fix:** The verifier reads a sole copy that is still in the buffer once it has settled, and records that in its `verified_at`. `is_safe` asks for
that record. A copy that is wrong makes a lost file, and the claim fails. One that the store does not serve waits for tape.
A rescue then took the spoilt copy back when it reached tape, on the store's checksum. So it now recalls and reads what was never verified.

**Cost:** The bytes of each such upload, native ones too, pass through the verifier once. For a copy that reaches tape before the settling is over,
see [early-tape-upload-never-read](early-tape-upload-never-read.md).

**Test:** `tests/transfers/test_upload_troubles.py`, `test_an_upload_in_a_tapes_buffer_is_safe_only_once_it_has_been_read_after_its_settling`. And
`test_an_upload_that_failed_in_the_buffer_is_rescued_from_tape_only_once_it_is_read`. Both failed without the fix. The reproducing script exited 0 afterwards.
