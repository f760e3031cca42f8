# A cache that had once been full of locked files was called full again

**Found by:** a reading of the code, by a model

**How it showed:** In the test. After the locks had ended, the next rule for that cache was STUCK at its first try, which can also move it elsewhere.

**Cause:** The mover remembered the least size for which a cache could make no room, and answered from that before it had asked again.

**Fix:** Nothing is remembered. A copy waits for the answer to its own request for room, and requests are batched.

**Cost:** A copy that does not fit waits up to 0.2 s more, without its slot unless the cache itself refused it.

**Test:** `tests/transfers/test_cache_room.py`, `test_a_cache_that_was_once_full_of_locked_files_is_not_called_full_again`. It failed without the fix.
