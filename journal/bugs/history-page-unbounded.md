# One history call took gigabytes

**Found by:** an independent test of the API, by a model

**How it showed:** 400,000 reports of one file were read in one page.

**Cause:** A page was 1,000 files with any number of events, and every report made one.

**Fix:** A page has at most 10,000 events. A call records one report for each replica and person, and a replica's history takes
100 while it is under suspicion.

**Cost:** Later reports are counted and acted on, but their reasons are not kept.

**Test:** `tests/api/test_true_answers.py`, `test_the_history_of_a_datasets_files_comes_in_pages_of_bounded_size`. It failed
without the fix. The reproducing script now exits with 0.
