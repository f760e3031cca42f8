# A dCache that spoilt every copy stayed `ok`, and its source was blamed

**Found by:** an independent test of transfers, tape and caches, by a model, as a lead

**How it showed:** `store list` showed it as well after 145 s, and `rule explain` named the tape store.

**Cause:** dCache checks the bytes itself and fails the copy. Only a copy that was reported as a success was held against its destination,
and an unclear failure with one peer trips nothing.

**Fix:** A "checksum mismatch" counts like a copy that arrived and failed our check: against the destination if the source serves the right
bytes, and a large source is read by the verifier.

**Cost:** It rests on the destination's words. Another wording is treated as before. A file that is too large to read directly leaves
the side unclear until its source has been read: see [spoiling-store-never-left](spoiling-store-never-left.md).

**Test:** `tests/transfers/test_failed_copies.py`, `test_a_destination_that_finds_its_own_copies_spoilt_is_blamed_for_them`. It failed
without the fix.
