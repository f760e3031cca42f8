# The steps after a restore, in their order, leave a closed dataset without its newer files

**Open.** No fix has been tried.

**Found by** an independent test of restores, by a model.

**Harm:** wrong answer; broken promise. **Promise:** K11: the files go back into their datasets.

**What it takes:** Plain use, one cell. A dataset gets more files after the backup, and is closed. `lost-DATE.csv` lists the `closing`. Step 1 says to make the list's changes again. Step 3 is `kestrel recover`.

**Expected:** The dataset is closed with its three files, as before.

**Got:** Every `recover` says "mei:run is closed, so nothing can be added to it". The dataset has one file of three, and `kestrel rule wait --closed` says that it is done.
The other two are in no dataset and under no rule, so by the rules they go down to one copy. Only an administrator's raw call can open it again; the `kestrel` command has none.
The same refusal comes with no step 1 at all, if the dataset was closed in the backup, and was opened and filled since (seen once). The list does not name the opening.

**Cause:** `catalogue/restoring/refilling.py`, `refill`: `closed = bool(db.grid.cells and ...)`. So `were_members` is given only with several cells, and only if the replaced catalogue has it closed.

**Runs:** 2 of 2. **Control:** Closing after step 3 passes.

**A fix to try:** Give `were_members` with one cell too, and for a dataset that was opened since.

**Test.** `tests/known/restore/step-one-closing-shuts-files-out.py`, which is expected to fail.
