# A wrong MD5 deleted a large early write

**Fixed.**

**Found by:** an independent test of the fixes to early writes and stores' tests, by a model

**How it showed:** As [with any wrong figure](wrong-figure-deletes-early-write.md), at a healthy disk, for a file over `verify.read_directly`.

**Cause:** The look before a registration asked only for such a file's adler32.

**Fix:** [A write is only the source of an upload](../writes-are-sources.md), and that look is gone.

**Test:** `test_it_can_be_registered_after_a_call_with_a_wrong_figure`, with 20 MB and a wrong MD5.
