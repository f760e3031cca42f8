# `POST /v1/downloads` refused a long expression

**Found by:** an independent test of the fixes to the API and the import, by a model

**How it showed:** A list of 150 stores got 400.

**Cause:** The new limit on texts beside a list knew expressions only by that word in a field's name.

**Fix:** It knows `where` too.

**Cost:** None.

**Test:** `tests/api/test_true_answers.py`, `test_a_long_text_is_not_worked_on_once_for_each_item`. It failed without the fix. The
reproducing script now exits with 0.
