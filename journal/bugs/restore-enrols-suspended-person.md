# After a restore, a group let a suspended person back in

**Found by:** an independent test of the login, by a model

**How it showed:** Someone who joined and was suspended after the backup got a new account, and their groups' accounts, if their token had another name than the suspended account.

**Cause:** The restore kept the account's name, but not whose it was.

**Fix:** It notes that the identity left that account, which no group undoes. Noting them as retired was rejected, since a grid file that names them would be refused.

**Test:** `tests/catalogue/test_enrolment.py`, `test_a_restore_keeps_out_someone_who_joined_and_was_suspended_after_the_backup`. It failed without the fix.
