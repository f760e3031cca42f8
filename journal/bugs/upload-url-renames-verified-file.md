# An upload URL could rename a verified file away, and write other bytes in its place

**Found by:** an independent test of storage, by a model

**How it showed:** At a real XRootD, `xrdfs mv` with two upload tokens moved a listed file, and a second PUT put other bytes at
its path.

**Cause:** The client wrote the replica's final path, and its token outlived the check. `storage.create` includes renaming.

**Fix:** The client's path is never listed. The store copies it to a new path, Kestrel checks that, and one commit admits the copy
and makes the original a leftover. A client's incarnation ends in twenty set bits, which no seal has, so a rescue copies from such
a path and `recover` gives it no name. A store that cannot pull from itself has the bytes passed through Kestrel on the next try.

**Cost:** Each upload is written twice, and a tape may archive both. It needs room for twice its size when it starts, and costs a
COPY, a HEAD, a deletion with its witness, a later look and about five more transactions. This was not timed. The `pfn` that
Rucio's client reports is not the replica's. An attempt's id now names its store.

**Test:** `tests/transfers/test_upload_copies.py`, `test_what_a_client_does_to_its_path_cannot_change_the_replica`. The fault
test's checker now counts no client's path as a copy, and calls it a breach if one is listed. It failed without the fix. A copy of
its script that sets `settling` to 3 s and follows a pending upload exited 0 afterwards.
