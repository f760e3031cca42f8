# Two restores that were both cut short lost root's password

**Found by** a reading of the code, by a model.

**How it showed.** The first died after its swap, and the second just before its own. Nothing in the cluster's folder had root's password.

**Cause.** The second did not know the password that the first had left in `restoring.password`, made another, and wrote it over that.

**Fix.** That file is among those in which a restore looks for root's present password. It is replaced only if it is not that.

**Cost.** None.

**Test.** `tests/launcher/test_restoring_further.py`, `test_a_second_restore_that_dies_keeps_the_password_of_a_first_that_died`. Seen to fail without the fix.
