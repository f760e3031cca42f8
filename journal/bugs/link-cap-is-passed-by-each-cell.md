# With several cells, a link carries a multiple of its `--rate`, also on average

**Open.** No fix has been tried.

**Found by** an independent test of placement, by a model.

**Kind:** broken promise. **Promises:** LK3 ("over all movers and cells").

**Trigger:** Plain use. Files that each take 40 s of the cap are wanted every 14 s, from three cells in turn.

**Expected:** No more than the cap, and a file for each cell. K68 excuses only bursts.

**Got:** All nine files cross at once as they are asked for: 9 MB in 126 s under a cap of 25 kB/s, or up to the cap once for each cell. The script counted 2.2 times the cap.

**Runs:** 2 of 2. **Control:** with all files in one cell, the cap holds.

**Cause:** Each mover has a debt of its own (`catalogue/queues/links.py:38,47`), but asks for its share only until 12 s after its last copy began (`daemons/mover/cell_shares.py:28`). While it is still in debt, the whole rate goes to the next mover. **Same mistake elsewhere:** by the code, a restarted mover forgets its debt.

**A fix to try:** Keep the share until the debt is paid, or keep one debt in cell 0.

**Test.** `tests/known/placement/link-cap-is-passed-by-each-cell.py`, which is expected to fail.
