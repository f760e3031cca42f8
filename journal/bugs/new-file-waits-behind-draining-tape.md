# A new file got no copy while its dataset waited at a draining tape

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** A rule for `B|T` was stuck at its draining tape T. A file that joined the dataset got no lock, though the disk B was open.

**Cause.** A dataset that [waits for a tape](drain-changes-medium-among-own-stores.md) has too few stores on record, and its files all go by that record.

**Fix.** While a rule is stuck and has a tape to leave, a file with no lock at a store that it must leave is placed alone. Once the dataset has its stores, that file joins the others.

**Cost.** Such a file may be copied twice, and lies apart from its dataset meanwhile.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_new_file_gets_its_copy_while_the_older_ones_wait_on_tape`.
