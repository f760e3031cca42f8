# A paused rule was shown as replicating

**Found by** an independent test of the dashboard in Chromium, by a model.

**How it showed.** So said the dashboard and `kestrel rule explain`, while `rule show` said SUSPENDED.

**Cause.** Only one view looked at the pause.

**Fix.** All three use `shown_state`.

**Cost.** None.

**Test.** `tests/dashboard/test_whole_answers.py`: `test_a_paused_rule_is_suspended_everywhere`.
