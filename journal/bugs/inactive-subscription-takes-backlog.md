# A subscription that was switched on took what had been made while it was inactive

**Found by** an independent test of the core, by a model.

**How it showed.** 5,000 datasets were made while it was inactive. They got its rule if it was switched on before the evaluator had seen them, and not
otherwise. So it was with one that had expired and was extended. 0.2 does the same.

**Cause.** The subscription knew when it was last switched off, but not when it came back, nor of earlier pauses.

**Fix.** A change to a subscription that is not live notes, in `passed_over`, the queued offers that the evaluator would not give it at that moment.
They are ranges of ids, not of times: a span of time from a clock that was ahead would swallow later datasets. `subscription apply` and waiting matches do not look at them.

**Cost.** Such a change reads the whole queue of offers. A dataset whose transaction overlaps either switch may get the rule or not.

**Test.** `test_a_backlog_is_matched_by_whether_the_subscription_was_live_at_the_time` in `tests/catalogue/test_nothing_missed.py`.
