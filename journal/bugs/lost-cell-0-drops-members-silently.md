# After a lost cell 0, newer accounts had no members, and nothing said so

**Found by** an independent test of restores, by a model, which saw it once.

**How it showed.** A person whom a group had enrolled since the backup was refused.

**Cause.** The other cells gave the account back, but only cell 0 has people. A name proves nothing, so no group leads into an account that exists.

**Fix.** The restore lists each account that has no member, and says how to enter them. The refusal stays: nothing that survives says whose the account was.

**Cost.** The list also has accounts that never had a member.

**Test.** `test_one_cell_is_lost_and_comes_back_from_its_continuous_backup` in `tests/launcher/test_restoring_cells.py`.
