# A store can hold more than its capacity

**Open.**

**Found by:** the project's own tests

**How it showed:** Repeated and failed uploads take no room in the books, and repairs may overdraw.

**Cause:** Their size is only a client's word, and they cost no quota. Counting them would let any account fill a store's books
without sending a byte.

**Fix:** In part: whatever Kestrel itself writes of an upload now counts, uploads that start at once cannot overdraw, and nor can
one that a lock pays for. See [upload-passes-capacity](upload-passes-capacity.md). What a client writes beyond one attempt is
bounded only in time, since no token can bound a PUT.

**Cost:** None.

**Test:** `tests/transfers/test_upload_troubles.py`, for the part that is fixed. `test_unbooked_bytes.py` shows the rest, as an expected failure.
