# Stores that failed a little apart were saved one by one

**Found by:** `test_stores_that_fail_together_are_saved_together`, once, on a busy machine.

**How it showed:** Twelve stores took seven saves, each of which has every process load all stores again.

**Cause:** The pause between saves was the batcher's, which starts at nothing and grows only when calls overlap.

**Fix:** A verdict waits until half a second has passed since the last save began.

**Cost:** The second of two verdicts can be saved half a second later.

**Test:** `transfers/test_sick_stores.py`, `test_verdicts_that_come_one_after_another_are_saved_together`, which counted twelve
saves without the fix.
