# A subscription that was off during the upgrade missed its backlog

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it showed.** Under 0.2, datasets were made while it was active and the evaluator was behind. It was switched off, and on again after the upgrade. None of 600 got its rule.

**Cause.** Migration 0286 left `active_until` empty, and [the fix that passes over offers](inactive-subscription-takes-backlog.md) read that as never active.

**Fix.** Migration 0401 sets it to the subscription's last change. The offers of 0.1 have no time of their own, so it takes all of those.

No upgrade brings back offers that [0.2's own evaluator dropped](inactive-subscription-drops-backlog.md) before it was stopped.

**Cost.** It may take queued datasets that were made while it was off: under 0.1, or before a further change under 0.2.

**Test.** `test_a_subscription_that_is_off_during_the_upgrade_keeps_its_backlog` in `tests/catalogue/test_nothing_missed.py`. It does not cover 0.1.
