# Bulk changes of packed metadata deadlocked

**Found by:** a model that tested 0.6

**How it showed:** 24 jobs that each set a key of their own files took 35 s, and some got 503.

**Cause:** Each locked its files' blocks in the order of their names.

**Fix:** A bulk change first takes all its locks in one sorted step.

**Cost:** Four more statements for each cell of a bulk change.

**Test:** `tests/catalogue/test_packed_metadata.py`, `test_a_bulk_change_locks_blocks_in_their_order_and_not_in_that_of_names`.
