# A large copy that had to stay kept the others of its task from being deleted

**Found by:** A model, reading [the change](../waves.md) that begins a witness's reading in the transaction that finds it needed. No release had it.

**How it showed:** Two spare copies shared a task, and the first was the only source of an unfinished copy. The reaper did not delete the second.

**Cause:** A reaper may have 32 GiB of witnesses in hand at a store. A file now took its part of that before the catalogue had said whether its deletion was put off.
A task's files begin together and in the same order, so the same ones filled the budget at every try, and the others were told to wait for their turn.

**Fix:** A file that finds no room waits until the catalogue has decided on those ahead of it. Only copies that have begun turn it away.

**Test:** `audit/test_lone_witness.py`, `test_a_copy_that_must_stay_keeps_no_other_of_its_task_from_being_read`. It failed without the fix.
