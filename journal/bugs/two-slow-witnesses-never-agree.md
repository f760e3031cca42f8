# Two slow witnesses were read again without end

**Fixed.**

**Found by:** an independent test of the last fixes to stops, by a model

**How it showed:** A stop's copy needed a witness for each of two rules. If a reading took over 30 s, the copy stayed, and both were read again and again.

**Cause:** [An attempt](stop-of-two-sources-never-gives-way.md) joined two proofs under the first one's look at the file, which was stale by then.

**Fix:** The attempt is undone. It was the second fix in a row to breed a bug there. A deletion has one proof again.

**Cost:** The bug that it cured is open again.

**Test:** `test_slow_witnesses_of_two_such_rules_are_not_read_again_and_again` in `tests/transfers/test_full_stops.py`. It fails with the attempt.
