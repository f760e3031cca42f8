# Bytes that land at a path which was given up can pass the capacity

**Known issue (broken promise).** If a store carries out a write after Kestrel has given it up, it can be over its capacity until those bytes are found and deleted.

**Open.**

**Found by** an independent [record of calls](../record-check/COVERAGE.md), by a model, whose check of the stores' logs leaves such copies out,
and again by reading, while [a neighbour](begun-write-takes-room-in-full-store.md) was traced.

**How it showed.** A copy is given up, its path is seen empty, and another file takes the room. Then the store carries out the first request after all.
It holds more than its capacity until the sweeper has found those bytes and the reaper has deleted them. A client's empty file at an old URL counts whole too.

**Cause.** A loose path takes no room, and a request that is held up cannot be called back.

**Not tried.** The room could be kept until the request's token has ended. That is 70 minutes for each failed copy, so a short outage would fill a store's books.

**Test.** `tests/transfers/test_loose_paths.py`, `test_bytes_that_land_late_stay_within_the_capacity`, is expected to fail.
