# A failed search said that nothing matches

**Found by** an independent test of the dashboard in Chromium, by a model.

**How it showed.** During an outage, a search for a rule or a store ended at "Nothing matches".

**Cause.** Any failure of a look-up was taken for "no such thing".

**Fix.** The search is a view, so a failure is shown and tried again, as on every page.

**Cost.** None.

**Test.** `tests/dashboard/test_whole_answers.py`: `test_a_silent_cell_is_named_and_holds_up_only_what_needs_it`.
