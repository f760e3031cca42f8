# An upload was listed while its PUT was still open

**Found by:** an independent test of storage, by a model

**How it showed:** A PUT announced twice the size, was verified half-way, and then extended the listed replica.

**Cause:** One HEAD admitted the path that the client was still writing.

**Fix:** Only Kestrel's own copy of an upload is listed. See
[upload-url-renames-verified-file](upload-url-renames-verified-file.md).

**Cost:** As there.

**Test:** `tests/transfers/test_upload_copies.py`, `test_what_a_client_does_to_its_path_cannot_change_the_replica`. It failed
without the fix. A copy of its script that sets `settling` to 3 s and follows a pending upload exited 0 afterwards: XRootD serves
no file that is open for writing, so the upload stayed pending, and failed once it had grown.
