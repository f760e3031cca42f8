# A copy of a store's folder switched the original store off

**Status:** fixed by [no marker, no trust](../markers.md). Its test is
`test_a_marker_that_was_copied_with_its_data_switches_no_store_off` in `tests/audit/test_overlap.py`. The rest is as of before that.

No data is lost, an event says why, and removing the copied marker lets the store be switched on again.

**Found by:** a reading of the code, by a model

**How it showed:** In the test. A store's folder was copied, marker and all, into an older store. The original was switched off.

**Cause:** A marker that showed at another store was taken as proof of one storage, and the later store gave way.

**Tried and undone:** An empty folder was made beside the original marker, and a store that did not show it was taken to hold a copy.
A door that caches folders does not show it either, so [one storage passed for two](cached-doors-pass-for-copies.md), and [a last copy was deleted](cached-doors-lose-last-copy.md).
Waiting until the folder is old would only move the guess, since nothing bounds a door's cache.

**Not built:** A folder inside the marker. XRootD makes a folder's parents, so that could mark a bare mount point.

**Test:** `tests/audit/test_overlap.py`, `test_a_marker_that_was_copied_with_its_data_switches_no_store_off`, is expected to fail.
