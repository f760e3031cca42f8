# A write that only waited for another was told to ask for less

**Found by:** the project's own review.

**How it showed:** After 20 s behind a lock it got 422, which says that a repeat is useless.

**Cause:** Only the transaction's whole time was limited, and running out of it means too much work.

**Fix:** A wait for one lock ends after 15 s, and is a conflict like any other: it is tried again, and then answered with 503.
Slow calls can still delay others by up to 20 s, but all are answered.

**Cost:** One more setting in each transaction's first message.

**Test:** `api/test_heavy_calls.py`, `test_a_write_that_only_waits_for_another_is_not_called_too_large`, which failed without the
fix.
