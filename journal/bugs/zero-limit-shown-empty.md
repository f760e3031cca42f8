# A limit of 0 was shown as 0% used

**Found by** an independent test of the dashboard in Chromium, by a model.

**How it showed.** An account with 13.7 MB under a limit of 0 B had "0%".

**Cause.** Any share of nothing was 0%.

**Fix.** Quotas and stores say "over", or "full" if nothing is used.

**Cost.** None.

**Test.** `tests/dashboard/test_whole_answers.py`: `test_a_limit_of_nothing_is_shown_as_passed`.
