# One replica that a cache cannot delete stops its evictions

**Found by:** an independent test of the fixes to caches and placement, by a model.

**How it showed:** Another account's rule stayed replicating beside 19 replicas that could have gone.

**Cause:** A deletion that keeps failing at the cache counts as room on its way, with no limit on its age.

**Fix:** **Open.** None has been tried yet.

**Cost:** None.

**Test:** `known/after_movers/undeletable-replica-stops-cache.py`, an expected failure.
