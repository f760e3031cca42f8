# A rule waits at a store that takes no file so small

**Fixed.**

**Found by:** a model that read the manual's limits and the journal against the promises

**How it showed:** A rule chose a StoRM area whose `minFileSize` refused its file. It was stuck for 12 hours, although another store would do.

**Cause:** The refusal was treated as one that may pass.

**Fix:** The task records that the store takes no such file, and the rule leaves with no wait. It keeps off the stores that it has left so.

**Cost:** One small file moves all that the rule keeps with it.

**Test:** `tests/transfers/test_unwilling_stores.py`, `test_a_rule_soon_leaves_stores_that_take_no_file_so_small`. It failed without the fix.
