# A registration that fails as a whole has registered some of its files (K32)

**Open.** No fix has been tried.

**Found by** an independent test of stalls, by a model.

**Harm:** wrong answer. The files are listed and their names are taken, and the caller is not told which.

**Promises:** P7 (in a bulk call each failed item has its own error), CE1, and "a refused write changes nothing".

**Takes:** One ordinary fault. One call registers files that are born in two cells, and one of these is down.

**Expected:** Nothing is registered, or the answer says for each file what happened.

**Got:** 503, "Cell 2 is not answering. It is safe to try again." Two of the four files were then available.

**Cause:** `verification/adoption.py`, `_register`. It commits in each cell by itself, and raises one cell's error for the whole call.

**Runs:** 2 of 2. The control, with all cells up, passed.

**The entry's other half is no wrong answer:** A change of settings with a cell down gets 503 and holds, but its answer says just that: "The change is saved, but has not reached cell 2."

**A fix to try:** Give the absent cell's files an error of their own.

**Test.** `tests/known/stalls/k32-failed-registration-registers-some.py`, which is expected to fail.
