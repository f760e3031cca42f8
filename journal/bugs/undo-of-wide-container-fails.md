# With two cells, the erasure of a container of 240,000 datasets cannot be undone

**Open.** No fix has been tried.

**Found by** an independent test of several cells, by a model.

**Kind:** broken promise. The rule that the erasure ended cannot be had back. **Promises:** D8, D11, CE1; rules.md allows a rule on 300,000 collections.

**Trigger:** Plain use, no fault, default settings. A container has a rule and 240,000 empty datasets, all in cell 1. Its owner erases it, and then undoes that.

**Expected:** The rule comes back, as with one cell.

**Got:** 503 after 35 to 39 s: "terminating connection due to idle-in-transaction timeout. It is safe to try again."

**Runs:** 2 of 2, on a busy machine. **Control:** Passed. With one cell the undo takes 8 s.

**Cause:** `_OfAllParts._summed` in `catalogue/policy/planning.py` merges every dataset's parts in one loop, even if nothing is spread. It has no `tx.paced`, and a transaction may be idle for only 3 s (`catalogue/db/connections.py:38`). Timed alone on 240,000 rows it took 11 s of CPU, where the code for one cell took 1.4 s. The failure looks like an outage, so it is tried again in vain.

**Same mistake elsewhere:** By reading, whatever calls `units_beneath`, such as stating a rule on that container. The API process serves nobody else during the loop.

**A fix to try:** Skip the merging for what is not spread, and pace the rest.

**Test.** `tests/known/crossings/undo-of-wide-container-fails.py`, which is expected to fail.
