# A cluster with a read-only server and an empty one never got a marker

**Found by** an independent test of the fixes to XRootD clusters, by a model.

**How it showed.** Old data lay on a read-only server, and a new empty one was to take the writes. Rules stayed stuck, and the error blamed the read-only server and gave no way out.

**Cause.** A server that is empty beside others with files may lack its mount, so it is left out. Here that left none that takes a marker.

**Fix.** The case is ambiguous, so it is still refused, before any write. The error now names the empty servers and says to put any file in the store's folder once the mount is there. Kestrel then marks that server by itself.

**Not built.** Marking the empty server. Beside servers that are full or read-only, a bare mount point would then take every new file.

**Cost.** One step at the site, which 0.2 did not need.

**Test.** `tests/drivers/test_new_data_server.py`, `test_the_site_is_told_what_to_do_if_only_an_empty_server_could_take_the_marker`, seen to fail without the fix.
