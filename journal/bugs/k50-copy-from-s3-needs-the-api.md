# Copies from S3 fail for ever at a store that cannot reach the API (K50)

**Fixed.**

**Found by:** an independent test of stalls, by a model

**How it showed:** A store could not reach the API's port, and its rule was stuck after 9 attempts, although the movers reached both stores.

**Cause:** Kestrel carried the bytes only if the mover itself could not reach the API.

**Fix:** After two failed pulls in a row on a link, with no store to blame and the file at its source, the mover carries the bytes. It tries one pull every five minutes.

**Cost:** Those bytes pass through the mover, also where the link itself is what fails.

**Test:** `tests/drivers/test_s3_hindered.py`, `test_bytes_are_carried_to_a_store_that_cannot_reach_the_api`. It failed without the fix.
