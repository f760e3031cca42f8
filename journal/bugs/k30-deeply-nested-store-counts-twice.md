# A store deep within another counts as a second place

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** A store that lies within another, beyond the first 500 folders of the search, counts as a second place. A rule for two copies can then have both on one storage.

**Cause.** The search in `verification/nesting.py` begins at the top each time, and stops when its budget is spent.

**Test.** `tests/known/test_stores_and_copies.py`: `test_a_store_within_another_is_found_beyond_the_budget_of_one_search` is expected to fail. It lowers the budget to 3, and passes with the real one.
