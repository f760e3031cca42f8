# A store can hold more than its capacity

**Fixed.** Every path that a client may write takes room, and so does a failed one with at least half its bytes. Where room is short a repeat gets the same path while that is empty, which is the fourth way that this page lacked. A repair's 1% stays, as promised. Tests: `transfers/test_unbooked_bytes.py`, and the tests of repeats in `transfers/test_saving.py`. The rest of this page is from before [the attempt's record](../upload-attempts.md).

**Found by:** the project's own tests

**How it showed:** Repeated and failed uploads take no room in the books, and repairs may overdraw.

**Cause:** Their size is only a client's word, and they cost no quota. Counting them would let any account fill a store's books
without sending a byte.

**Fix:** In part: whatever Kestrel itself writes of an upload now counts, uploads that start at once cannot overdraw, and nor can
one that a lock pays for. See [upload-passes-capacity](upload-passes-capacity.md). Repeats beside a verified copy stop once the store is overdrawn:
see [repeat-passes-room-and-quota](repeat-passes-room-and-quota.md).

**Why the rest stays:** A client writes to the store directly, and [no URL bounds how much](KS5-unpaid-bytes-at-signed-paths.md). So no count in the
catalogue can keep a store within its capacity, and only the store can. For clients that write what they announce, there are three ways, each worse:

- Book every attempt. A retry then [takes a file's room three times](retried-upload-takes-room-thrice.md), mostly for bytes that were never sent,
  and an account can fill the books with 50 times its quota.
- Allow one attempt at a time. After a cut PUT the file is then [locked out](upload-retries-lock-out.md) until its URL expires.
- Delete the earlier attempt first. Its URL cannot be revoked, so it can be written again, and its writer may be another job that is about to finish.

A repair overdraws because the bad replica may go only after it.

**Cost:** None.

**Test:** `tests/transfers/test_upload_troubles.py`, for the part that is fixed. `test_unbooked_bytes.py` shows the rest, as an expected failure.
