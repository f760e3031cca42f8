# With several cells a cache evicts a dataset that is read every second, and keeps one that nobody reads

**Open.** No fix has been tried.

**Found by** an independent test of names and transactions, by a model.

**Harm:** answers wrongly (mild: only spare copies go). **Promises:** S8, CE1; transfers.md: "A dataset is used when any of its files is looked up".

**Trigger:** Plain use. Two datasets of different cells lie in a cache. The one that was released first is read, but not all of its files.

**Got:** The hot dataset lost 3 of 4 files, the unread one none.

**Runs:** 2 of 2. **Control:** Passed: with both in one cell, the unread one goes.

**Cause:** `catalogue/copies/space.py`, `_coldest_first`, with `space.sql`, `longest_unused`. The cell is chosen by its oldest single replica, and `cold.find` then ranks only the datasets on that cell's page. It evicts the best of those, however hot. The `in_use` guard of `cold.py:32` works only if the page has 500 files.

**A fix to try:** Rank the datasets of all cells' pages together.

**Commit:** 198365fd, so 0.4 has it.

**Test.** `tests/known/names/cache-evicts-hot-dataset-of-other-cell.py`, which is expected to fail.
