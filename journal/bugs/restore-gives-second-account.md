# After a restore, someone who had been entered by hand got a second account

**Fixed.**

**Found by** an independent test of the fixes to access, by a model. It outlived her suspension.

**Cause.** She called before the operator had entered her again, and her name at the issuer was another.

**Fix.** The restore notes who was entered by hand in a `user` account. No group gives them one meanwhile.

**Cost.** They wait for the first step after a restore.

**Test.** `test_someone_whose_entry_by_hand_a_restore_dropped_waits_to_be_entered_again` in `tests/catalogue/test_enrolment.py`, which fails without the fix.
