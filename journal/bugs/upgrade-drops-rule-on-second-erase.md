# A second erase dropped a rule that 0.2 had ended

**Found by** an independent test of the fixes to undo and drains, by a model.

**How it showed.** After the rule's old end had passed, `erase` was repeated. The undo left the rule out, and said nothing.

**Cause.** For such a rule only the erasure's `asked_at` told when it was ended, and each request resets that.

**Fix.** The statement that resets it first writes it into the entries that have no time of their own.

**Cost.** None.

**Test.** `tests/catalogue/test_undo_model.py`, `test_a_rule_comes_back_with_the_time_that_it_had_left`.
Seen to fail without the fix. The reproducing script no longer shows the bug.
