# The default server carried out an undone erasure from an old disk

**Found by** a model that tested release 0.6.

**How it showed.** Its disk was put back to before an undo. The status said that all was well, and the only copy was deleted.

**Cause.** Only a site's own server was watched.

**Fix.** Every lone server is compared with [the commits that it acknowledged](../acknowledged-commits.md).

**Cost.** See [the figures](../acknowledged-commits.md#what-it-costs).

**Test.** `tests/launcher/test_old_disks.py`
