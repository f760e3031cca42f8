# `kestrel held files` named a cache for a copy that is paid for elsewhere

**Found by** an independent test by a model, looking for each place that chooses the copy that stays.

**How it showed.** `held list` had the file at one store, and `held files` at a cache with a lower id.

**Cause.** `held.sql` was a fifth place that makes this choice, and kept the old order.

**Fix.** It orders as `sparing.staying` does.

**Test.** `test_the_list_of_held_files_names_the_store_that_is_paid_for` in `tests/transfers/test_last_copy_and_caches.py`.
