# A rule that came back by an undo ended before its date

**Found by:** the manual listed it as a limit, and a model showed it on real processes.

**How it showed:** A rule "until" a date was stated under a clock that was ahead. After an erasure and its undo, it ended early by that clock's error.

**Cause:** The erasure remembered the time that the rule had left, and not the `wall_ahead` by which it also waits for its date.

**Fix:** `EndedRule` keeps it. The undo moves the rule's ends, and takes as much off `wall_ahead`, so that the dates stay.

**Cost:** None. Rules that 0.4 ended have no such record.

**Test:** `catalogue/test_clock.py`, `test_a_rule_that_comes_back_still_waits_for_its_date`. It failed without the fix.
