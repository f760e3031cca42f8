# Each broken download of a dump stayed in the catalogue

**Found by** an independent test of large and odd input, by a model.

**How it showed.** A dump of 99 MB made the catalogue grow by 607 MB in three minutes.

**Cause.** Each try began a new dump, and its parts were removed only after a day, all in one statement.

**Fix.** A try that fails removes its own parts. What a killed auditor or a sender leaves still goes after a day, two dumps at a time.

**Cost.** None.

**Test.** `tests/audit/test_collection.py`, `test_a_download_that_breaks_off_leaves_nothing_in_the_catalogue`. It failed without the fix.
