# A webhook that was added before a stranded branch committed missed its events

**Found by** an independent test of the fixes to cells, by a model, as a lead. The test below then showed it. No release had it.

**How it showed.** A crossing's leader was away, a webhook was added, and the crossing then committed. Its event was in the feed, and was never sent.

**Cause.** [The feed passes such a branch](absent-cell-stops-others-events.md), and files its events under a later transaction. That one had ended when the webhook was added, so they seemed older than the webhook.

**Fix.** The snapshot that a new webhook keeps counts those transactions as still running (migration 1661).

**Cost.** None.

**Test.** `tests/cells/test_stranded_branches.py`, `test_a_webhook_that_is_added_just_before_it_commits_gets_its_events`. It failed without the fix.
