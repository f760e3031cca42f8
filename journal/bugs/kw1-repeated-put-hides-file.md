# A repeated PUT hid a verified file at an XRootD cluster

**Found by:** the project's own tests; shown again by an independent test of storage, by a model

**How it showed:** After a refused second PUT the redirector answered 404 for the listed replica.

**Cause:** A data server that refuses an overwrite tells the redirector that the file is gone, and the client could still send to
the listed path.

**Fix:** Only Kestrel's own copy of an upload is listed. See
[upload-url-renames-verified-file](upload-url-renames-verified-file.md). The redirector may still forget the client's path, which
is then looked for again after `verify.patience`.

**Cost:** As there.

**Test:** `tests/transfers/test_upload_copies.py`, `test_what_a_client_does_to_its_path_cannot_change_the_replica`. It failed
without the fix. A copy of its script that sets `settling` to 3 s and follows a pending upload exited 0 afterwards.
