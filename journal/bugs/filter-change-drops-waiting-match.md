# Any change of a filter dropped a waiting match whose metadata had moved on

**Found by** an independent test of the fixes to subscriptions, by a model, as a lead from reading.

**How it showed.** A dataset was taken at `stage=valid`, waited for quota, and went on to `published`. The filter was widened, and the dataset never got its rule.

**Cause.** [A match is tried against a new filter](narrowed-filter-still-makes-rules.md), and that saw only today's metadata. Nor did a waiting match note that the new filter had taken it too.

**Fix.** While it waits, a match remembers the values of the filter's keys each time that it was taken. It stands if the new filter takes any of those, or the collection as it is.
One from an earlier release [remembers nothing](narrowed-filter-ignored-after-upgrade.md).

**Cost.** A column. The latest 20 sets of values are kept. A key that only the new filter has is judged by today's value.

**Test.** `tests/catalogue/test_nothing_missed.py`, `test_a_new_filter_judges_a_waiting_match_by_the_metadata_for_which_it_was_taken` and the two after it. The first two were seen to fail without the fix.

**Since then** this fix has gone, with the tests of its notes. Subscriptions [decide once](../decide-once.md), and no filter judges a waiting match's metadata.
