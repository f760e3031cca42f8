# Applying a changed subscription passed over all that it had matched before

**Found by** an independent test of clients and subscriptions, by a model.

**How it showed.** After `subscription update` and `subscription apply`, only datasets older than the subscription got the new rule. Nothing was shown as waiting.

**Cause.** A finished match was never opened again, and forgot which rules it had made.

**Fix.** It keeps their digests, and `apply` opens those that lack one. For a match that 0.2 finished, the history tells which rules were removed and must not come back. A subscription's own earlier rule stands in only if it was as good when it was made, so a longer lifetime gives a second rule.

**Cost.** Eight bytes for each rule of a match. If the history of a 0.2 match has been trimmed, `apply` makes its removed rule again, which is the side that keeps data.

**Test.** `tests/catalogue/test_nothing_missed.py`, `test_applying_a_changed_subscription_gives_its_old_matches_the_new_rules_only`. Seen to fail without the fix. The reproducing script is clean.
