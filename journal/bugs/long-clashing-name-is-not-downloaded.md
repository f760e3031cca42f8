# A very long name that clashed with another could not be downloaded

**Found by** an independent test of daily operations, by a model.

**How it showed.** "Cannot save it: File name too long".

**Cause.** `scope~name` had no bound.

**Fix.** Beyond 255 characters, a digest stands for its beginning.

**Cost.** None.

**Test.** `tests/cli/test_files.py`, `test_the_longest_name_comes_back_although_it_clashes`. It failed without the fix.
