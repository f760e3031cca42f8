# While a spread dataset's home is away, its new files are all sent there, and none can join it

**Open.** No fix has been tried.

**Found by** an independent test of several cells, by a model.

**Kind:** broken promise. **Promises:** CE6; running-cells.md, While a cell is away: "New files still join it in the others".

**Trigger:** One ordinary fault, default settings. A dataset has files in cells 1 and 2, and both are open. Cell 1, its home, is stopped cleanly.

**Expected:** New files are born in cell 2, which has a part.

**Got:** All 99 uploads in 30 s got 503, "Cell 1 is not answering". Once an operator closed cell 1, a new file joined at once, so the home is not needed. A name that had been refused was still refused, since the directory had given it to cell 1 for good.

**Runs:** 2 of 2. **Control:** Passed. If cell 2 is stopped instead, the file joins.

**Cause:** `_beside` in `decisions/births.py` returns the home of a dataset that is neither busy nor large, before it looks whether that cell is silent. cells.md admits that a silent cell takes "what belongs with its own names". The operator's page promises otherwise.

**Not the same as** `upload-needs-every-part`, which is in the client. This is the plain `POST /v1/uploads`.

**A fix to try:** If the home is silent, choose an open cell that has a part.

**Test.** `tests/known/crossings/absent-home-gets-all-new-files.py`, which is expected to fail.
