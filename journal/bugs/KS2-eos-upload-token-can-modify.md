# An EOS site that dropped the write-once right let uploaders replace verified replicas

**Found by:** the project's own review

**How it showed:** It was admitted in the documents, and not shown at a real EOS.

**Cause:** An upload token has `storage.modify` there, on what became the listed path.

**Fix:** Only Kestrel's own copy of an upload is listed. See
[upload-url-renames-verified-file](upload-url-renames-verified-file.md).

**Cost:** As there.

**Test:** `tests/transfers/test_upload_copies.py`, `test_what_a_client_does_to_its_path_cannot_change_the_replica`. It writes over
the client's path behind the store's back, as such a token could. It failed without the fix.
