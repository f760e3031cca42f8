# One failed copy moves a whole dataset

**Found by:** an independent test of the fixes to caches and placement, by a model.

**How it showed:** Seconds after a healthy store had spoilt one copy, its 30 files were copied elsewhere and deleted there.

**Cause:** A bug of the fix that leaves a store which fails a few files. A task's whole age and all its attempts are charged to
the store that was blamed last.

**Fix:** **Open.** None has been tried yet.

**Cost:** None.

**Test:** `known/after_movers/one-failure-moves-dataset.py`, an expected failure.
