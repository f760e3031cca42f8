# After a lost cell 0, newer accounts had no members, and nothing said so

**Known issue (broken promise).** After a lost cell 0 is restored alone, people who were entered since its backup are refused until they are entered again. The restore lists their accounts.

**Partly fixed.**

**Found by** an independent test of restores, by a model, which saw it once.

**How it showed.** A person whom a group had enrolled since the backup was refused.

**Cause.** The other cells gave the account back, but only cell 0 has people. A name proves nothing, so no group leads into an account that exists.

**Fix.** The restore lists each account that has no member, and says how to enter them. The refusal stays.

**Cost.** The list also has accounts that never had a member.

**Tried.** Noting in every cell for whom a group made an account, and entering that person again. It [let a removed person back in](lost-cell-0-lets-removed-person-back.md), and was undone.

**Test.** `test_one_cell_is_lost_and_comes_back_from_its_continuous_backup` for the list. The first case of `test_an_account_that_cell_0_gets_back_is_still_that_of_whom_a_group_made_it_for` is expected to fail.
