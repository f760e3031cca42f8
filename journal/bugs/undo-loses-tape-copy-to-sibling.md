# An undo cost a dataset one of its two tape copies

**Found by** an independent check of a record of clients' requests, by a model.

**How it showed.** A rule for any tape came back at the store of another rule, and its own copy was deleted.

**Cause.** A rule that came back was placed as a new one.

**Fix.** The erasure keeps each rule's stores and placements, and the rule returns to them even if its ended self still uses the quota
there. With no such record, as for files that go alone, it takes the copies that no other rule accounts for.

**Cost.** Up to 100,000 placements are kept for one transaction's erasures. A rule that returns without quota has no reservation.

**Test.** `tests/catalogue/test_tape_for_undo.py`, `test_rules_come_back_to_their_own_copies_and_do_not_share_one`. It failed without the
fix. The reproducing script no longer shows the bug.
