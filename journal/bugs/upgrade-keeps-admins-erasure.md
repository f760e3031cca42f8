# An administrator's order from 0.1 did not lapse

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After the upgrade the administrator was suspended, and the erasure still took the owner's last copy.

**Cause.** Migration 0008 made the owner the giver of every old order.

**Fix.** Migration 0091 works the giver out from the order's person: the owner if that person can act as it, or else an account of theirs,
an administrator's first. If there is none, the order lapses. It touches only orders with the serial 0, and keeps that, so it revives
nothing.

**Cost.** An order from 0.1 lapses if its person has since left the owner's account.

**Test.** `tests/launcher/test_old_orders.py`, `test_an_administrators_old_orders_lapse_with_that_account_and_the_owners_do_not`. It failed
without the fix. The reproducing script no longer shows the bug.
