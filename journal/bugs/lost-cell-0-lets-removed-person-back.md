# The restore of a lost cell 0 let a removed person back in

**Fixed.**

**Found by:** an independent test of the last fixes to restores, by a model

**How it showed:** After the backup, a group made an account for Ann, which was then given to Bob. Cell 0 was lost and restored. Once the account's suspension was lifted, Ann could act as it again.

**Cause:** [An attempt](lost-cell-0-drops-members-silently.md) noted in every cell for whom an account was made, and entered that person again. A removal never cleared the note.

**Fix:** The attempt is undone, so a restore enters nobody.

**Cost:** People who were enrolled since the backup must be entered again by hand.

**Test:** `test_a_lost_cell_0_does_not_let_in_whom_a_group_made_an_account_for_that_is_now_anothers` in `tests/cells/test_mending.py`. It fails with the attempt.
