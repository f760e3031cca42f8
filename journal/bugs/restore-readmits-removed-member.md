# A restore let a removed member back in, if her account was newer than the backup

**Fixed.**

**Found by** an independent test of restores, by a model. Her next token made the account again.

**Cause.** Revocations were not carried over. They named the account by an id that the backup lacked.

**Fix.** They go by name, and a restore carries them all, also from a catalogue of 0.4. Someone whose newer own account was suspended loses her older memberships too.

**Cost.** None.

**Test.** `test_a_restore_keeps_a_removal_from_an_account_that_is_newer_than_the_backup` and the next in `tests/catalogue/test_enrolment.py`, which fail without the fix.
