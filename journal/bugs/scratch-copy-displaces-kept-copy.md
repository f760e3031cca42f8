# Another account's rule in scratch space erased held data

**Found by** a model that tested 0.6.

**How it showed.** A stranger's short rule copied files to a marked store. Their tape copies were deleted as spare, and the mark erased the rest.

**Cause.** A store's mark went by where a file lay.

**Fix.** It erases only what the owner sent there. See [the record of origins](../scratch-origins.md). Guard copies go to marked stores last.

**Cost.** Such a file stays in scratch space until its owner erases it.

**Test.** `tests/catalogue/test_scratch.py`, `test_a_stores_mark_erases_only_what_the_owner_sent_there`.
