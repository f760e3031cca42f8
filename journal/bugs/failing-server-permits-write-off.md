# Good bytes at a data server that answered 500 or 403 could be written off

**Status:** it cannot happen, since [a write-off destroys nothing](../write-offs.md). The guard below, and its test, are gone.

**Found by** an independent test of the fixes to restores and stores, by a model.

**How it showed.** One server of a real XRootD cluster answered 500 for everything, and the status named it. A sole copy there was declared lost by mistake. Its write-off was accepted after `verify.patience`, and the bytes were deleted when the mount returned.
With a bare mount point of mode 000 the same happened, the status named no server, and a file that was only reported was called lost.

**Cause.** A lost marker kept "not found" from being believed, but not a failure to serve, which was taken to concern one file alone. And the roll call took a server that answered 403 for one that is away.

**Fix.** `Looks.unserved` waits for a lost marker too. An upload that promised nothing, or an unlisted new copy of a file that has another, still ends.
A server that denies access to the marker, while another answers, counts as lacking it.

**Cost.** While any marked server of a cluster lacks its marker, a replica that is not served stays listed, and a pending upload that is not served stays pending. That ends when the server is mended or stopped, or with `kestrel audit accept`.
A server that refuses Kestrel's tokens for another reason is named in the status as lacking its marker.

**Tests.** `test_nothing_is_written_off_at_a_failing_server_until_the_store_is_accepted` in `tests/audit/test_write_offs.py`, `test_only_an_upload_that_promised_nothing_ends_unserved_beside_a_bare_server` in `tests/audit/test_looks.py`,
and `test_a_server_that_alone_denies_access_to_its_marker_lacks_it` in `tests/drivers/test_new_data_server.py`. Each failed without the fix.

**Tried, or left.** A server that is silent or busy, or answers 502 to 504, still counts as away, and is waited for only for `verify.patience`.
