# `members = []` left a stranger in a user's account

**Fixed.**

**Found by** an independent test of access, by a model. A group had given the stranger the name `ana`. He erased the real ana's data.

**Cause.** A grid file passed over every member that a group had given, which suits only a shared account.

**Fix.** In a `user` account they count like any other. A file that would give such an account its first password, and lists no members, is refused.

**Cost.** None.

**Test.** `test_a_grid_file_shares_no_account_with_whoever_chose_its_name` in `tests/api/test_ways_back_in.py`, which fails without the fix.
