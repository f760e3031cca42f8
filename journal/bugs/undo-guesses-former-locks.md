# An undo guessed where a rule had had its copies

**Found by** a model that read the code.

**How it showed.** Overlapping rules that place each file alone came back to other stores than they had had. A rule that was a file short at
a closed tape store was placed elsewhere, and its kept copies went before it had new ones. The two pages named `*-loses-old-copy` have more.

**Cause.** Only the files knew where a rule had locks, and the erasure released those. Each earlier fix added a guess.

**Fix.** A released lock of a rule that an erasure ended goes into `former_locks`. A rule that comes back takes over the locks that its
ended self still has, and returns to the stores on record. No copy at those is deleted until the rule is met for that file. A rule that 0.2
ended has no record, and keeps the tape copies that its expression allows.

**Cost.** A row for each file of each such rule, until a day after no undo can want it. An evaluation that releases locks asks one more
question.

**Test.** `tests/catalogue/test_undo_model.py`: `test_an_undo_puts_each_rule_back_with_every_tape_copy_that_it_had` runs 30 random
histories, and `test_a_rule_that_is_a_file_short_at_a_closed_store_keeps_its_copies_there`. Both failed without the fix.

**Tried and failed.** Noting the stores at which the account of a moving rule paid. That kept copies which the rule never had, so drains
were exempt, and then lost those which it did have. Giving the old locks back as leaving locks of no account: a last copy was then billed to
nobody, and the test of limits under churn failed.
