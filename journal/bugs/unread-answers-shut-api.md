# One account's unread answers made the API refuse everybody

**Found by:** an independent test of the fixes to the API and the import, by a model

**How it showed:** A paused client with 120 large answers in flight got everyone a 503, root included.

**Cause:** The fix of paused-reader-blocks-large-calls charged an answer to the whole room, when it could no longer be refused.

**Fix:** It counts only against its own account's share.

**Cost:** The memory of unread answers is bounded for each account, and not in all.

**Test:** `tests/api/test_holding_room.py`, `test_unread_answers_count_only_against_their_own_account`. It failed without the fix.
The reproducing script now exits with 0.
