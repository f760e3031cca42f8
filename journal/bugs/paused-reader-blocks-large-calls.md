# A paused client kept its turn

**Found by:** an independent test of the API, by a model

**How it showed:** Large calls of its account, and with three such clients of all accounts, hung.

**Cause:** A turn was given back only when the answer had been read.

**Fix:** It is given back when the work ends. The unread bytes count as the account's room instead.

**Cost:** None.

**Test:** `tests/api/test_holding_room.py`, `test_a_reader_that_is_paused_does_not_keep_its_turn`. It failed without the fix.
The reproducing script waits for a second call that is sent ahead, which now waits until the first answer has been read. A copy that
waits for the first exits with 0.
