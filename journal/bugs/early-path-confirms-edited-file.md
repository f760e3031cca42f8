# `--register-after-upload` succeeds for an edit, if its name was new when it began

**Fixed.**

**Found by:** the fixes to uploads

**How it showed:** A plain upload with the same adler32 overtook it. It exited with 0, and its dataset got the other's bytes.

**Cause:** The client found the file at its store, and so made no claim. [The look-up that prevents this](../claims-by-name.md) did not know of paths that were signed before the file existed.

**Fix:** It counts those too.

**Test:** `tests/rucio/test_own_bytes.py`, `test_an_upload_that_registers_afterwards_is_made_to_claim_a_name_that_was_taken_meanwhile`.
