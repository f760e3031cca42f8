# A claim that the directory had lost made a name in a second cell

**Found by:** a reading of the code, by a model.

**How it showed:** A process claimed a name for cell 1 and was frozen. The directory's cell was restored to before that, and another caller made the name in cell 2. The first process then made it too.

**Cause:** A claim was good for ever, since the directory never forgets. A restored one does, and is refilled only from the names that exist.

**Fix:** An answer of the directory carries the date of the last restore that its asker knew. A cell takes it as a claim only if its own date is the same, and otherwise asks again.
The mending gives every cell a new date, and waits for its older transactions, before it reads its names.

**Test:** `cells/test_mending.py`, `test_a_claim_that_the_directory_has_lost_makes_no_second_name`. It failed without the fix.
