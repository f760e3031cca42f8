# Scratch space never erased a suspended account's files

**Found by** a model that tested 0.6.

**How it showed.** Each order was scheduled, lapsed and was scheduled again. Also, the owner's own `held erase` of such a file was taken for a repeat, and went with the mark.

**Cause.** A mark's order passed for its owner's.

**Fix.** It has a cause of its own, `Cause.SCRATCH`, which needs no active account. It is stored as before, so that 0.6 can read it during an upgrade, and `cause_of` tells it.

**Cost.** None.

**Test.** `tests/catalogue/test_scratch.py`, `test_a_mark_takes_the_files_of_a_suspended_account` and `test_an_owners_order_outlasts_the_mark_that_came_first`.
