# After a restore, a stranger could get the name of a newer account

**Fixed.**

**Found by** a reading of the code, and then forced, by a model. `kestrel recover` gives files back by their owner's name.

**Cause.** The backup lacks the account, so a group gave its name to the first who chose it.

**Fix.** The restore reserves those names. Whoever had one from a group gets it again.

**Cost.** A namesake of an account that was made by hand waits until that is added again.

**Test.** `test_nobody_else_gets_the_name_and_so_the_files_of_an_account_that_a_restore_dropped` in `tests/catalogue/test_enrolment.py`, which fails without the fix.
