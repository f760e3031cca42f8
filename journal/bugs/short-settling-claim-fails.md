# `rucio upload` fails though its token outlasts the settling

**Fixed.** The claim waits until 2 s of the token are left. Tests: `test_rucios_wait_goes_on_if_the_token_outlasts_the_settling`. The rest of this page is from before [the attempt's record](../upload-attempts.md).

**Found by:** an independent test of the fixes to uploads and the import, by a model.

**How it showed:** With a settling of 2 s and a bearer token of 20 s, `rucio --legacy upload` exited with 79 after 3 s.

**Cause:** `_must_attach_now` looks only at the token, and not at when the file will have settled.

**Fix:** None was tried. The check that follows the settling takes an unknown time, so a longer wait risks the older and worse bug, a file that stays out of its dataset.

**Test:** `transfers/test_upload_troubles.py`, `test_rucios_wait_goes_on_if_the_token_outlasts_the_settling`, an expected failure.
