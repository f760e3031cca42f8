# Work that needed a silent cell can rest for minutes after its return

**Fixed.**

**Found by:** [the fault test on 18 machines](../cells-on-separate-machines.md#what-else-it-showed). A rule ended nearly five minutes after the last fault.

**How it showed:** Work that had needed a cell during a long outage rested for up to ten minutes after its return.

**Cause:** A try that failed for want of another cell counted as the item's own failure, and doubled its rest.

**Fix:** The item is parked on that cell (migration 1440). It is not tried while the cell is silent, and is due as soon as it answers.

**Cost:** None.

**Test:** `tests/catalogue/test_rests_after_an_outage.py`. It failed without the fix.
