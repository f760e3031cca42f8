# A restore gave `fresh_sums` back to a store

**Found by** a model that tested release 0.6.

**How it showed.** The word was taken back after the backup. After the restore a good copy was deleted on the cached checksum of a rotten witness.

**Cause.** A restore carried over only the terms that somebody had listed, and this was not among them.

**Fix.** Each setting and each column of a store declares [its careful side](../careful-sides.md), and one function merges by that.

**Cost.** A restore with no replaced catalogue switches it off, so the operator sets it again.

**Test.** `tests/catalogue/test_careful_sides.py`
