# A written-off file whose bytes return is erased by an older order

**Fixed.**

**Found by:** an independent test of erasure, by a model

**How it showed:** The order had waited for another account's locked rule. The write-off ended that rule, and the file was erased a window after its return.

**Cause:** The wait went by the write-off's row, which goes at the return.

**Fix:** Its serial stays in `past_write_offs`, and older orders go on waiting. Migration 1301 fills that from the history, for files with an order of their own.

**Cost:** A file that has come back also outlives an older order on its dataset, as a held copy.

**Test:** `tests/audit/test_write_offs.py`, `test_an_earlier_order_waits_until_it_is_given_again`. It failed without the fix.
