# A restore said "The catalogue refused" when it had replaced the catalogue

**Found by** an independent test of the fixes to backup and restore, by a model.

**How it showed.** The server crashed just after the swap, and the command exited with 1.

**Cause.** A needless clean-up ran after the swap and its error was reported. A lost answer to the swap's commit read the same.

**Fix.** The clean-up runs only after a failure, and hides none. A lost answer says that the backup may be in place.

**Cost.** None.

**Test.** `test_a_swap_whose_answer_is_lost_is_not_called_refused` in `tests/launcher/test_one_primary.py`.
