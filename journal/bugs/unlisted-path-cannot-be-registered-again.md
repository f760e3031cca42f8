# An adopted copy that was only unlisted cannot be registered again

**Fixed.** A path that 0.6 has unlisted stays refused, since nothing says that no DELETE was sent for it.

**Found by** a model that erased a dataset at such a store, and registered the same paths again.

**Cause.** A claim outlives its replica, and then says that a DELETE may yet land on the path. That also holds where the reaper has only unlisted the replica. It has nothing to do with packs.

**Fix.** The commit asks whose the bytes are. If they stay, it forgets the replica there and then, which frees its claim. A replica that an earlier try has handed to deletion keeps its claim, also if its store has since lost the mark.

**Cost.** None: such a copy takes one transaction less, and no request to its store. It is unlisted even if its bytes have gone.

**Test.** `tests/audit/test_exclusive_stores.py`, `test_a_copy_that_was_only_unlisted_can_be_registered_again` and `test_a_path_for_which_a_delete_may_have_been_sent_stays_spent`.
