# A `store remove` that was cut short left the store closed after `drain --cancel`

**Found by** a model that read the code.

**How it showed.** Uploads were still refused.

**Cause.** Its first step also switched writing off, and nothing remembered that.

**Fix.** It only marks the store as draining, which closes it just as well. A repeat finishes the removal, and cancelling opens the store.

**Cost.** None.

**Test.** `tests/catalogue/test_leaving_for_good.py`, `test_a_removal_that_is_cut_short_is_cancelled_like_a_drain`. It failed without the
fix.
