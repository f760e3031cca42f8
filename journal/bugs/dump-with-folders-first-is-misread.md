# A dump that began with many folders was misread

**Found by** an independent test of large and odd input, by a model.

**How it showed.** Every replica was missing, every line unlisted, and a real loss was overlooked.

**Cause.** The layout was chosen from the first 256 KiB, and lines of folders counted in that.

**Fix.** Only lines that may name a file count, and the reader goes on until it has some.

**Cost.** None. The prefix is still looked for in the first 4 MB alone. If those name no file, it is taken to be the path of the store's URL.

**Test.** `tests/audit/test_formats.py`, `test_folders_before_the_files_do_not_decide_the_layout`. Three of its four cases failed without the fix.
