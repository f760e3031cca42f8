# Copies that land just before a store's outage are missing from the traffic report

**Fixed.**

**Found by:** an independent test of rules, by a model

**How it showed:** After three short outages of a destination, the traffic report had 12 of 24 verified copies, and in another run 5.

**Cause:** A copy that a later try adopted was never counted. Any other was counted before the catalogue had accepted it.

**Fix:** Both are counted where they are recorded. If that answer is lost, the copy is counted then, and not again when it is adopted.

**Cost:** A copy that another mover made is put down to the link that the adopter would have used.

**Test:** `tests/transfers/test_unchecked_copies.py`, `test_a_copy_that_is_adopted_counts_once_as_traffic`. Its late check failed without the fix.
