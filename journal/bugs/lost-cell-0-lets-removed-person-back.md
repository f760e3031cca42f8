# The restore of a lost cell 0 let a removed person back in

**Fixed.**

**Found by:** an independent test of the last fixes to restores, by a model

**How it showed:** After the backup, a group made an account for Ann, which was then given to Bob. Cell 0 was lost and restored. Once the account's suspension was lifted, Ann could act as it again.

**Cause:** [An attempt](lost-cell-0-drops-members-silently.md) noted in every cell for whom an account was made, and entered that person again. A removal never cleared the note.

**Fix:** The attempt is undone, so a restore enters nobody.

**Cost:** People who were enrolled since the backup must be entered again by hand.

**Test:** `test_an_account_that_cell_0_gets_back_is_still_that_of_whom_a_group_made_it_for`. Its case of a removal now has no replaced catalogue to go by.
