# A restore said that someone stays shut out, and let her in by browser

**Fixed.**

**Found by** an independent test of the fixes to access, by a model. Only her account's email had kept her out.

**Cause.** A suspended account that is newer than the backup was made again without it.

**Fix.** The email is carried over.

**Cost.** None.

**Test.** `test_a_restore_keeps_the_email_that_shuts_someone_out` in `tests/catalogue/test_enrolment.py`, which fails without the fix.
