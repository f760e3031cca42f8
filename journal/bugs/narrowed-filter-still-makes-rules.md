# A narrowed filter went on making rules for what it left out

**Found by** an independent test of clients and subscriptions, by a model.

**How it showed.** Matches of a filter that was too wide waited for quota. It was narrowed and the quota raised, and they got their rules.

**Cause.** A match was never tried against the filter again.

**Fix.** A filter has a version, which each match notes. One of an earlier version is tried against today's filter before it makes a rule.

**Cost.** Two columns. A transaction that had already read the old filter can still make its rules.

**Test.** `tests/catalogue/test_nothing_missed.py`, `test_a_waiting_match_is_dropped_if_the_filter_no_longer_takes_it`. Seen to fail without the fix. The reproducing script is clean.
