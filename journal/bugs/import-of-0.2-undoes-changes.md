# After an import by 0.2, the first repeat undid an operator's changes

**Found by:** an independent test of the last release's programs, by a model.

**How it showed:** A rule was locked again and lost its lifetime, a removed limit came back, and the import exited with 0.

**Cause:** Version 0.2 kept no record of what it took, and "no record" was read as "new in Rucio".

**Fix:** The upgrade marks a catalogue that may have had an import. Until an import has run to its end, a value with no record counts as taken already, so a difference is
reported, then and later. Accounts and stores that the run itself adds are filled as usual.

**Cost:** What really changed in Rucio across the upgrade must be copied by hand. The only lasting trace of an import is `deletion.restored_at`, so a catalogue that was restored before the upgrade is marked too.

**Test:** `audit/test_import_again.py`, `test_nothing_is_undone_after_an_import_that_kept_no_values`, which failed without the fix. The reproducing script, which uses 0.2 itself, is clean.
