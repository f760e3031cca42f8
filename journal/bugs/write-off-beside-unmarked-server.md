# A write-off deleted sound files that a server without the marker served

**Status:** it cannot happen, since [a write-off destroys nothing](../write-offs.md). The guard below, and its test, are gone.

**Found by** an independent test of the fixes to XRootD clusters, by a model.

**How it showed.** A site restored lost files to a new disk, without the marker. After `verify.patience` a write-off was accepted, and deleted all 11.

**Cause.** The fix of `new-server-is-unguarded` fails the check of a file on such a server. That failure was taken for a store that never answers for a file it has lost.

**Fix.** It is an error of its own, `OffMarker`, which no patience turns into a loss. For a write-off the store still shows the file, even if it is drained as dead.

**Cost.** Such a file cannot be written off or listed again until the site has made the marker, which the status asks for.

**Test.** `tests/audit/test_write_offs.py`, `test_a_file_on_a_server_without_its_marker_is_never_written_off`. Seen to fail without the fix. The reproducing script is clean.
