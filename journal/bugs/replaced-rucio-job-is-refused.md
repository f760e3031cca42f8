# Of two Rucio jobs with the same bytes, the one whose path was replaced is refused

**Open.** No fix has been tried. The fix that bred it stays, since the earlier success rested on the other job's bytes.

**Found by** an independent test of the fixes to uploads, by a model.

**Harm:** answers wrongly, mild: a job that wrote the right bytes whole exits 79, though the file is AVAILABLE there. **Promise:** UP13; rucio.md:77 refuses only jobs with different bytes.

**Commit:** 27d65cd0; a REGRESSION by 4957720b. 613d6dfd is clean (run); 198365fd was not run. Default settings.

**Trigger:** The store has room for fewer than 100 such files, or is 90% full. A second job starts after the first has its URL and before its first byte.

**Cause:** `_open_path` (catalogue/lifecycle/uploads.py:303) forgets the first attempt, so its row in `signed_uploads` never gets an outcome.
`of_claimant` (decisions/claiming.py:32) now leaves the job only that row, so `is_proven` is false. The earlier success rested on the other job's check, so this may be a price worth paying; then say so in rucio.md.

**A fix to try:** Check the bytes at the replaced path, or tell the job that it gave way to a repeat.

**Test.** `tests/known/jobs/replaced-rucio-job-is-refused.py`, which is expected to fail.
