# An undo silently left out a rule whose end had passed in the window

**Found by** an independent check of a record of clients' requests, by a model.

**How it showed.** The rule was in neither `restored_rules` nor `refused_rules`.

**Cause.** It came back with its old end, and not with the time that it had left.

**Fix.** The erasure notes when it ended each rule, and lifetimes are counted from then. For one that 0.2 ended, that is when the erasure
began.

**Cost.** A rule ends later by as long as the erasure stood.

**Test.** `tests/catalogue/test_undo_model.py`, `test_a_rule_comes_back_with_the_time_that_it_had_left`. It failed without the fix.
