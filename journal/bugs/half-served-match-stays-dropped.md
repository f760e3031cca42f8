# A match that a filter had dropped half served never got its other rules

**Found by** an independent test of the fixes to subscriptions, by a model, as a lead from reading.

**How it showed.** One of a dataset's rules waited for quota while the filter was narrowed. It was widened again and the dataset's metadata changed, but only `subscription apply` made that rule.

**Cause.** Its row stays, so that a removed rule is not made again, and looked like that of a finished match.

**Fix.** The row is marked as dropped, and is opened again when the collection next matches.

**Cost.** A column.

**Test.** `tests/catalogue/test_nothing_missed.py`, `test_a_match_that_was_dropped_half_served_gets_the_rest_when_it_matches_again`. Seen to fail without the fix.
