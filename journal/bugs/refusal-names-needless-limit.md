# A refusal named a limit that did not need raising

**Found by** an independent test of the dashboard in Chromium, by a model.

**How it showed.** With too little on `*` and on one store, it asked for both, though other stores would do.

**Cause.** It explained the stores that the rule would like best.

**Fix.** If that names several limits, the stores that pass the fewest are tried too, and the shorter refusal is given.

**Cost.** One more search for such a refusal.

**Test.** `tests/dashboard/test_whole_answers.py`: `test_a_refusal_names_no_limit_that_need_not_be_raised`.

**Tried or weighed.** Lifting each limit in turn would always find a least set, but takes a search for each limit, in each of up to 500 tries at a tight fit.
