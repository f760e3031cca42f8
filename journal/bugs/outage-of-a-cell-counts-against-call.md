# A call was told to ask for less because a cell was away

**Found by** an independent test, by a model, which saw it once. The other two ways were found by reading the code.

**How it showed.** An undo got 422 after 3.9 s, while a cell's node was starting. Clients do not repeat a 422. We infer that the first cause below was at work.

**Cause.** `api/gate/loans.py` took three things for the call's own work.
- A call that waits for a cell asks it to commit, with a deadline of 3 s. Missing that counted as running out of time.
- Only cell 0 was watched for pauses, so a write that had waited for another frozen cell had run out of time.
- A cell that could not be asked about the session counted as saying that it had ended.

**Fix.** Only a loan with the full deadline can run out, and not if its cell was silent meanwhile, or does not say what became of the session.

**Cost.** A call that really is too long runs again if its cell was silent during it.

**Test.** In `tests/api/test_stalled_sessions.py`: `test_a_pause_of_its_cell_is_not_held_against_it` and the two after it.
