# When a container's rule could not be given away, the refusal named a limit that would not do

**Found by** an independent test of rules, by a model.

**How it showed.** Five refusals in a row each named one dataset more.

**Cause.** It was the refusal of the first dataset that did not fit.

**Fix.** It is for all the datasets together, where they lie.

**Cost.** None.

**Test.** `tests/catalogue/test_answers_to_changes.py`, `test_a_refused_gift_names_the_limit_that_would_do`. It failed without the fix.
