# A rule that left a disk and a tape at once could end on two disks

**Found by** an independent test of [a fix](tape-rule-ok-on-disk-heir.md), by a model.

**How it showed.** Both of a site's stores were drained. 2 of 16 rules lost their tape copy, and were OK.

**Cause.** The placer preferred the media that were being left. With one of each, that preferred nothing.

**Fix.** It then prefers the best tapes and the best disks, as many of each as are left.

**Cost.** None.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_rule_that_leaves_a_disk_and_a_tape_at_once_gets_one_of_each`. It failed without the fix.
