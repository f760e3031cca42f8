# Undoing a "delete after" deleted its tape copies

**Found by** a model that tested 0.6.

**How it showed.** The undo said that the dataset would not be erased, and both tapes were emptied within seconds. A new lifetime and a lapse did the same.

**Cause.** `ended_rules.restate` skipped a rule that had no time left.

**Fix.** Such a rule comes back with no end and no order, and the answer names it in `endless_rules`.

**Cost.** Its copies cost quota until its owner gives it an end.

**Test.** `tests/catalogue/test_what_keeps_and_takes.py`, `test_a_delete_after_that_is_taken_back_leaves_its_rule_with_its_copies_and_no_end`, and the model of endings.
