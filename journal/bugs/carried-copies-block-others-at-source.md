# Copies that the mover carried to thin stores held up all others from their source

**Fixed.**

**Found by:** an independent test of stores, links and the stock client, by a model

**How it showed:** 90 large files were carried from one XRootD to three slow stores. Another account's rule for 1 kB, to an idle store, moved no byte in 60 s.

**Cause:** Each carried copy kept one of its source's 64 slots for downloads, at its destination's pace. [The fix at the destination](carried-copies-block-others-at-destination.md) had left that.

**Fix:** Such readings have slots of their own for each destination, also to and from S3. The small rule was then OK in 6 s.

**Cost:** A source can get more than 64 of them at once from a mover. Its `max_outbound` bounds them, like other copies.

**Test:** `test_they_hold_up_no_other_reading_at_their_source`. It failed without the fix.
