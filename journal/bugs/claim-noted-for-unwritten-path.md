# A claim by Rucio's client was noted for a path that nobody had written

**Fixed.** The claim is noted for every path that was signed for its account, and an empty one fails quietly while another is pending. Tests: `test_a_word_that_names_no_path_makes_no_lost_file_while_the_other_may_have_the_bytes`. The rest of this page is from before [the attempt's record](../upload-attempts.md).

**Found by:** a lead from an independent test of the fixes to uploads, by a model

**How it showed:** In the test. The owner looked a file's path up during its upload, which opened a second attempt, and the store was silent at the claim.
The empty attempt was recorded as pending and written, and the one with the bytes as neither.

**Cause:** The claim names no path, and was taken to mean the latest open one.

**Fix:** Paths that were signed for the caller's account come first, and if there are any, its word counts for no other.

**Cost:** A read more for each claim. Of two runs of one account that write the same file to one silent store, the later still gets the note.

**Test:** `tests/rucio/test_claims.py`, `test_a_claim_at_a_silent_store_is_not_noted_for_a_path_that_was_only_looked_up`. It failed without the fix.

The test first read the note after the store had resumed, and lost a race with the API's own check once. A pause of 2 s there made it fail for certain. It now reads while the store is silent, passes with that pause, and still fails without the fix.
