# `erase --list` stopped after a page on which an erasure had just ended

**Found by:** an independent test of the clients, by a model

**How it showed:** It exited with 0 and listed a third of the erasures.

**Cause:** A short page was taken for the last, and ids and rows were read apart.

**Fix:** A page is filled up until the ids run out.

**Cost:** None.

**Test:** `tests/api/test_true_answers.py`, `test_a_page_of_erasures_is_full_although_one_ends_while_it_is_read`. It failed
without the fix. The reproducing script now exits with 0.
