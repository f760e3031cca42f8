# A restore brought back a mark of scratch space

**Found by** a model that tested release 0.6.

**How it showed.** A mark was removed after the backup, which called off a file's erasure. After the restore the first sweep ordered it again, and the only copy went.

**Cause.** A restore carried over only the terms that somebody had listed, and this was not among them.

**Fix.** Each setting and each column of a store declares [its careful side](../careful-sides.md), and one function merges by that.

**Cost.** A restore with no replaced catalogue switches it off, so the operator sets it again.

**Test.** `tests/catalogue/test_careful_sides.py`
