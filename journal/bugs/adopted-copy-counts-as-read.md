# A copy that was found later let the other go unread

**Found by:** an independent test of transfers, tape and caches, by a model, as a lead

**How it showed:** In the test, a large copy that a dead mover had left had rotted behind its checksum, and the only sound one was deleted.

**Cause:** The next mover checked it by the store's cached checksum, and recorded it as just written. With `settling` under 3 minutes that
passed for a fresh reading.

**Fix:** Such a copy is listed with no reading, so it is read before it bears witness.

**Cost:** One more reading for each such copy whose source is then deleted.

**Test:** `tests/transfers/test_unchecked_copies.py`, `test_a_copy_that_is_found_later_is_read_before_another_goes_on_its_word`. It failed
without the fix.
