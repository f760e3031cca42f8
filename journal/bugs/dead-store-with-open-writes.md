# A dead store with an open write could never be drained

**Found by:** an independent test of deletion, by a model

**How it showed:** The drain showed one replica as being written for ever, and not as blocked.

**Cause:** Only the store's answer ended an upload, a copy or a wait for tape.

**Fix:** A drain with `--dead` fails them. A sole copy that was acknowledged becomes a lost file. Writes at a store that is down
show as blocked.

**Cost:** Such lost files need a write-off.

**Test:** `tests/audit/test_write_offs.py`, `test_a_dead_stores_unfinished_writes_end`. Seen to fail without the fix. The reproducing
script is clean.
