# After ten tries at a file, a wrong figure deleted them all

**Fixed.**

**Found by:** an independent test of the last fixes, by a model. [A fix](eleventh-job-is-told-its-figures-are-wrong.md) had caused it.

**How it showed:** After ten `--no-register` uploads of one name, a registration with a wrong size deleted their bytes, as [before the look](wrong-figure-deletes-early-write.md).

**Cause:** The look gave no verdict once a name had ten paths, since it read no more.

**Fix:** It reads up to 1,000. That many would not be looked at within its 20 s anyway, which is a known issue.

**Cost:** Up to two more requests for each path, until one may be right.

**Test:** `test_a_wrong_figure_deletes_none_of_many_tries` in `tests/rucio/test_unregistered.py`, which failed without the fix. The scripts of both finds pass.
