# A subscription's lifetime could be neither taken away nor ended

**Found by** an independent test with Rucio's client, by a model.

**How it showed.** `update_subscription` with `lifetime=False` or `lifetime=0` succeeded and changed nothing.

**Cause.** Both were read as "not given".

**Fix.** `False` takes the lifetime away, and 0 ends the subscription. For a new one, 0 still means no lifetime.

**Cost.** None.

**Test.** `tests/cli/test_slips.py`: `test_a_subscriptions_lifetime_can_be_taken_away_or_ended`.
