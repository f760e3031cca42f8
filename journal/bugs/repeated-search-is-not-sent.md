# A repeated search was not sent

**Found by** an independent test of the dashboard in Chromium, by a model.

**How it showed.** After the dataset had been made, Find still said "Nothing matches".

**Cause.** A form only set the address, which had not changed.

**Fix.** All forms go through one function, which then draws the view afresh.

**Cost.** None.

**Test.** `tests/dashboard/test_whole_answers.py`: `test_a_repeated_search_is_sent`.
