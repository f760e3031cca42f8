# A copy that failed from its only disk was never tried from tape

**Found by:** an independent test of storage and transfers, by a model

**How it showed:** Five files on a dead pool and on tape stayed STUCK.

**Cause:** The route kept only the best rank of sources, and so few files trip no breaker. A tape copy that was gained after the task
was queued was never seen either.

**Fix:** As for [second-tape-never-tried](second-tape-never-tried.md). A failing task is also queued anew when its file has gained a
source.

**Cost:** A disk that fails a file for 30 s now causes a recall.

**Test:** `tests/transfers/test_other_sources.py`, `test_tape_stands_in_for_a_disk_that_fails_too_few_files_to_be_sick`. It failed
without the fix, and the reproducing script no longer shows the bug.
