# One store that is down fills a stop, and nothing passes it to any other store

**Fixed.**

**Found by:** an independent test of daily operations, by a model

**How it showed:** Three stores were reached through one hub, and one was down. Its files filled the hub, and nothing passed to the others.

**Cause:** A stop's lock stayed while any store of its rule lacked the file.

**Fix:** A file that can go on to none of its stores gives up a stop that has a capacity: at once if that is nearly full, and else after 15 minutes there. None is sent to such a stop for a store that takes no copy. See `decisions/traffic/giving_way.py`.

**Cost:** Such files cross their first link again. An outage counts after `transfer.recall_after`.

**Test:** `tests/transfers/test_full_stops.py`, `test_files_for_a_store_that_takes_none_let_others_pass`. It failed without the fix.

**Also weighed:** Giving way only when another rule waits would miss the rules of other cells. Dropping only the lock frees nothing, since the reaper keeps the copy as a source.
