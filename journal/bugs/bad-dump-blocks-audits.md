# One unfit dump stopped all audits of its store

**Found by:** an independent test of deletion, by a model

**How it showed:** A line of 300 characters, an XML encoding that expat lacks, or the year 1 was tried for ever, with no warning.

**Cause:** Only foreseen errors refused a dump, and the same one was always taken first.

**Fix:** Those three are refused at once. Any other failure shows in `audit show`, and the fifth refuses the dump, unless it is
the store's or the auditor's disk's. The migration refuses stored dumps from before 2000.

**Cost:** None.

**Test:** `tests/audit/test_dark_evidence.py`, `test_an_unfit_dump_is_refused_and_holds_up_no_other`,
`test_a_dump_that_keeps_failing_is_shown_and_then_refused`. Seen to fail without the fix. The reproducing script is clean.
