# While any cell is away, one change to a store stops everyone's uploads in the healthy cells

**Open.** No fix has been tried.

**Found by** an independent test of several cells, by a model.

**Kind:** crash or hang. **Promises:** CE6, CE8; running-cells.md: using quota or room needs "only the file's cell, until what the others have left is spent", and a change "holds in the rest".

**Trigger:** One ordinary fault and one ordinary command, default settings. The **empty** cell 2 is stopped cleanly. Two accounts have 1 TB each on `tier=1`. A third store then gets that attribute. With `--capacity`, the upload's store goes from 100 TB to 99 instead.

**Expected:** Uploads of 100 bytes go on in cell 1, as they did just before the change.

**Got:** Every upload of both accounts gets 503, "Cell 2 is not answering", until that cell is back. The answer to the change gave no warning.

**Runs:** 2 of 2, and 1 of 1 with `--capacity`. **Control:** Passed. With an attribute that no limit covers, uploads go on.

**Cause:** An allowance counts only while its stores are exactly the limit's, and its whole is no larger (`lacking_allowances` in `catalogue/schema/allowances.sql`). Then only `_lend_anew` can make another, and `cover` and `renew` (`catalogue/db/allowances.py`) take all cells for that. This is not K48: nothing is prepared.

**Same mistake elsewhere:** A lowered limit does the same to its account (seen once). By reading, so do a new store that a limit covers, and a new account. Rules and copies need the same allowances.

**A fix to try:** Lend anew among the cells that answer, and count the absent cell's last allowance as spent.

**Test.** `tests/known/crossings/grid-change-without-a-cell-stops-uploads.py`, which is expected to fail.
