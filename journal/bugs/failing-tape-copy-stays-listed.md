# A tape copy that gives wrong bytes at every recall stays listed

**Fixed.**

**Found by:** an independent test of uploads, by a model

**How it showed:** Eight copies from it failed, a reader reported it, and its rule stayed OK.

**Cause:** A probe read a tape replica only if it was to bear witness.

**Fix:** Every probe reads. A recall that keeps failing runs into `verify.patience`. The scrubber still only checks.

**Cost:** A report within its account's allowance, a failed copy or a failed recall costs a recall.

**Test:** `tests/transfers/test_evidence.py`, `test_only_a_reading_clears_a_doubt_about_a_tape_copy`. It failed without the fix.
