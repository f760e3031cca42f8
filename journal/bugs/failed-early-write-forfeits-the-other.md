# A failed early write at one store forfeited the good one at another

**Fixed.**

**Found by:** an independent test of the last fixes to uploads, by a model

**How it showed:** A file was written to A and B with `--no-register`. Its registration at A failed, and then B's good bytes could not be registered.

**Cause:** Both paths had one id, which ended with the failed file.

**Fix:** [A write is only the source of an upload](../writes-are-sources.md). The id in its path is never a file's.

**Test:** `test_a_wrong_figure_that_was_pending_leaves_the_write_and_frees_its_name`.
