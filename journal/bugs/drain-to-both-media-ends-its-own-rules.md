# A drain to both tapes and disks ended the rules that carried its last copies

**Found by** a model that read the code, minutes after [the fix that bred it](tape-rule-ok-on-disk-heir.md). It was never released.

**How it showed.** By reading, and then in the test: the copy stayed at the drained store.

**Cause.** The fix narrowed those rules with `&type=tape`. The review of a drain's rules knows only two forms of their words, and took a third to mean that the drain had been sent elsewhere.

**Fix.** Stores of the other medium are left out by name, in the form that caches were already.

**Cost.** None.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_last_copy_that_no_rule_wants_keeps_to_its_medium`. It failed without the fix. Its first form never ran the review.
