# "Delete after" did not lapse, and grew

**Found by** an independent test of deletion, by a model.

**How it showed.** It erased last copies after its giver had been suspended, and took files that its owner had inherited since.

**Cause.** The order was only a flag on the rule. It got its giver, always the owner, and its serial when the rule expired.

**Fix.** The rule keeps the giver, the person and the serial from when it was said. Moving the date renews none of them. The review of an
account's orders judges rules too, and so does the expiry. One statement now records held, late and expired orders, and keeps a serial that
is passed to it.

**Cost.** Three columns on `rules`. Older rules get their giver from the history and the serial 0, so one lapses needlessly if its account
was let in again, or was given the scope that it rests on, before it was stated.

**Test.** `tests/catalogue/test_standing_orders.py`, `test_delete_after_lapses_with_a_suspension_that_is_lifted`. It failed without the fix.
The reproducing script no longer shows the bug.
