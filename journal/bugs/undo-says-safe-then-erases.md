# An undo called data safe that was then erased

**Found by** an independent test of deletion, by a model.

**How it showed.** It exited with 0 for a dataset that also had a "delete after", and for a file of a dataset that was being erased. The
listings showed nothing for that file.

**Cause.** The undo and the listings read only the DID's own row of `erasures`.

**Fix.** `orders.threats` judges the DID's rules and a file's datasets. The undo returns them, since a refusal would roll it back, and the
command exits with 1. `erase --list FILE` shows the datasets' erasures, and `held files` asks `orders.doomed`.

**Cost.** The answer has a new field, `threats`. Listing held files reads the erasures above each.

**Test.** `tests/catalogue/test_standing_orders.py`, `test_an_undo_names_the_rule_that_will_still_erase_it`. It failed without the fix. The
reproducing script no longer shows the bug.
