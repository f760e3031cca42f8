# One stuck store holds up the copies to healthy stores on its continent

**Fixed.**

**Found by:** an independent test of stalls, by a model

**How it showed:** Two stores on one continent wanted a dataset from another. One began no copy, and after 150 s the other had begun none either.

**Cause:** A copy waited for any cheaper store at which the file was `copying`, for 2 minutes and 4 s for each MB.

**Fix:** No copy waits for one on a [stalled link](../stalled-links.md).

**Cost:** Such a file crosses the dear link twice.

**Test:** `tests/transfers/test_stalled_links.py`, `test_a_copy_does_not_wait_for_a_neighbour_that_begins_none`. It failed without the fix.
