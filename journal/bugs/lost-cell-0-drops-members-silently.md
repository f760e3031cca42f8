# After a lost cell 0, newer accounts had no members, and nothing said so

**Found by** an independent test of restores, by a model, which saw it once.

**How it showed.** A person whom a group had enrolled since the backup was refused.

**Cause.** The other cells gave the account back, but only cell 0 has people. A name proves nothing, so no group leads into an account that exists.

**Fix.** An account that a group makes records for whom, and every cell has that. When cell 0 gets it back, by a restore or a take-over, that person is its member again, by their group.
A removal that a replaced catalogue knows of is then repeated. Without one, the account is suspended like all others. The restore lists the accounts that still have no member.

**Cost.** Whoever was entered by hand since the backup, or enrolled under 0.4, must be entered again. The list also has accounts that never had a member.

**Tried first.** The list alone, which left the person refused.

**Test.** `test_an_account_that_cell_0_gets_back_is_still_that_of_whom_a_group_made_it_for` in `tests/cells/test_mending.py`,
and for the list `test_one_cell_is_lost_and_comes_back_from_its_continuous_backup` in `tests/launcher/test_restoring_cells.py`.
