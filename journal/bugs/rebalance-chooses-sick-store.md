# With several cells, a rebalance sends data to a store that `store list` shows as sick

**Open.** No fix has been tried.

**Found by** an independent test of placement, by a model.

**Kind:** broken promise. **Promises:** RB4 (the new store "is well"), CE1.

**Trigger:** One ordinary fault. B answers, but its copies fail, and it is shown as sick. The files are outside cell 0, as is usual. `store rebalance A`, for a rule that allows `A|B|C`.

**Expected:** The dataset goes to C.

**Got:** It goes to B. Its rule, which was OK, is STUCK, and no room is freed.

**Runs:** 3 of 3. **Control:** with the files in cell 0, it goes to C.

**Cause:** `catalogue/admin/rebalancing/choosing.py:26` judges by cell 0's grid. Breakers are each cell's own, and cell 0, which has no new files, makes no copies that could trip one. **Same mistake elsewhere:** by the code, also a store that has refused copies for lack of room; `rule-swings-between-full-stores`.

**A fix to try:** Use the view of all cells, as `store list` does.

**Test.** `tests/known/placement/rebalance-chooses-sick-store.py`, which is expected to fail.
