# Narrowing a filter during `apply` brought back rules that were removed under 0.2

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it showed.** The filter was narrowed while the matches of `apply` waited, and widened again. At the next change of metadata, 44 of 50 removed rules came back.

**Cause.** A dropped match was deleted if it listed no rule as made. One that 0.2 finished lists none.

**Fix.** No match is deleted while its subscription exists. A dropped one keeps what the history told of its rules.

**Cost.** A row stays for each dropped match.

**Test.** `tests/catalogue/test_nothing_missed.py`, `test_a_filter_that_is_narrowed_during_apply_brings_no_removed_rule_back`. Seen to fail without the fix.
