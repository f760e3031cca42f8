# A restore that died just after its swap left no backup, and no way in

**Found by** a model that read the code, as a lead.

**How it showed.** The folder stayed another cluster's, so nothing was backed up. Root's new password had been in the dead process
alone, and every other account was suspended.

**Cause.** Both were written after the swap.

**Fix.** The series is inherited in the swap's own transaction. The password is saved in `restoring.password` before the swap, and
the restore or `kestrel recover` puts it into `rucio.cfg` if it is root's.

**Cost.** None.

**Test.** `tests/launcher/test_restoring_further.py`, `test_a_restore_that_dies_just_after_its_swap_leaves_a_backup_and_a_way_in`.
Seen to fail without the fix.
