# `rucio upload --register-after-upload` said "There is no file" at a closed store

**Found by:** an independent check of a record of clients' requests, by a model

**How it showed:** The store was draining or in downtime, or the client had not seen that it was closed. For a file that existed elsewhere
it said that the store had no replica.

**Cause:** At a store that cannot be written, `lfns2pfns` took every caller for a reader.

**Fix:** A caller that asks for a path to write, or names a scheme as the client's uploads do, is told that the store is not open for
writing. For a file that exists, a scheme counts only from its owner.

**Cost:** None.

**Test:** `tests/rucio/test_daily_work.py`, `test_an_upload_that_is_registered_afterwards_is_told_that_its_store_is_closed`, which failed
without the fix.
