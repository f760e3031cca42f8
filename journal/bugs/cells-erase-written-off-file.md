# With a second cell, a write-off lets an older erasure go on

**Fixed.**

**Found by:** an independent test of upgrades, by a model

**How it showed:** The undo window opened a second after the write-off, and the file's only bytes were deleted.

**Cause:** Write-offs were numbered without the grid's revision, so every order passed for a later one.

**Fix:** They use `next_serial()`. Migration 1301 renumbers those that exist.

**Cost:** After the upgrade, a lifetime that was given after a write-off must be given again.

**Test:** `tests/audit/test_write_offs.py`, `test_an_earlier_order_waits_until_it_is_given_again`. It failed without the fix.
