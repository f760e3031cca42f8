# A forked reader hung in `cat_ranges`

**Found by:** a model that tested 0.6

**How it showed:** A child waited for ever for threads that only its parent had.

**Cause:** It inherited the pool's count of idle threads.

**Fix:** The pool is [made for each process](forked-readers-get-others-bytes.md).

**Cost:** None.

**Test:** `tests/cli/test_filesystem.py`, `test_a_forked_worker_has_its_own_connections_threads_and_locks`.
