# A dataset was recalled five or six times for a full cache

**Found by:** an independent test of transfers, tape and caches, by a model

**How it showed:** 200 files came in waves, one for each mount of their cartridge.

**Cause:** Room was asked for only after the recall, and a file that found none was released.

**Fix:** Room is asked for before the recall. Nothing is staged for a store that has none and can make none. A staged file keeps its pin
while a cache makes room or a store is busy.

**Cost:** A cache evicts when the recall is made, which may be hours before its files come. Requests that are open together each see all of
a store's free room.

**Test:** `tests/transfers/test_cache_room.py`, `test_files_are_recalled_once_for_a_full_cache` and
`test_nothing_is_recalled_for_a_store_that_has_no_room`. They failed without the fix, and the reproducing script no longer shows the bug.
