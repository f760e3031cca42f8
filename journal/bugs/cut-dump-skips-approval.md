# A cut dump got dark files deleted without approval

**Found by:** an independent test of deletion, by a model

**How it showed:** Of 200 dark files, the 20 that a broken second listing showed were deleted unasked.

**Cause:** What the newest dump lacked was forgotten, and so left the count.

**Fix:** Such a file goes back to needing two dumps, and counts until its store says that it is gone.

**Cost:** A probe for each.

**Test:** `tests/audit/test_dark_evidence.py`, `test_what_a_cut_dump_lacks_still_counts_and_must_be_seen_twice_afresh`. Seen to
fail without the fix. The reproducing script is clean. Its store is quiet, so the fix of `known-N9-one-list-twice` alone would now hold
the file. A copy in which each dump shows a new replica is clean too.
