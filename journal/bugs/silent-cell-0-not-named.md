# A silent cell 0 was not named

**Found by** a model that tried the dashboard in Chromium.

**How it showed.** With only cell 0 stopped, calls said "The catalogue is not answering".

**Cause.** The API's quick refusal had fixed words.

**Fix.** It names the cell if there are several.

**Test.** `tests/dashboard/test_whole_answers.py`, `test_a_silent_cell_0_is_named`.
