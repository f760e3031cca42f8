# A cluster with a full server and an unmarked one was never full

**Found by:** a reading of the code, by a model

**How it showed:** In the test, on a real cluster. Copies failed as any other fault, so a rule would not leave at once, nor a cache evict.

**Cause:** Any server that the redirector named for writing counted as room, though one without the marker takes no file.

**Fix:** Those do not count. The store is also full if its marker shows, and the redirector then names only unmarked servers for writing. The error still says how to mark them.

**Cost:** A redirector that sends every writer to an unmarked server because it is less loaded makes the store look full. It takes no files then either.

**Test:** `tests/drivers/test_full_cluster.py`, `test_a_server_without_the_marker_is_no_room`. Both cases failed without the fix.
