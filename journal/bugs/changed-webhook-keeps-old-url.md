# A webhook that was changed went on using its old URL, secret and kinds

**Fixed.**

**Found by** a reading of the code, by a model, and then forced: of a backlog of 999 events, two more requests went to the old URL after the change. A removal did stop them.

**Cause.** The sender read the webhook once for up to 1,000 events.

**Fix.** The statement that records each acknowledgement returns the webhook. If that has changed, the sender reads on from there anew.

**Test.** `test_a_change_holds_from_the_next_request_of_a_backlog` in `tests/catalogue/test_webhooks.py`, which fails without the fix.
