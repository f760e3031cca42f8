# After a redirector's own 403 to a scout, an uploader could replace a verified file

**Found by:** the project's own review; shown by an independent test of storage, by a model

**How it showed:** The URL was signed for the redirector, and a later PUT made a second file of that name at another server.

**Cause:** The token was good at every data server, and for the listed path.

**Fix:** Only Kestrel's own copy of an upload is listed. See
[upload-url-renames-verified-file](upload-url-renames-verified-file.md). Scouts are unchanged: such a token now reaches only a
path that nobody reads, and refusing a scout that was not redirected would shut out a cluster behind a proxy.

**Cost:** As there.

**Test:** `tests/transfers/test_upload_copies.py`, `test_what_a_client_does_to_its_path_cannot_change_the_replica`. It failed
without the fix. A copy of its script that sets `settling` to 3 s and follows a pending upload exited 0 afterwards.
