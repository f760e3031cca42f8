# A data server that had lost its mount took files, and got the marker

**Status:** fixed by [no marker, no trust](../markers.md). Its test is
`test_a_data_server_that_is_first_seen_without_its_mount_takes_no_files` in `tests/drivers/test_new_data_server.py`. The rest is as of before that.

**Found by** the project's own list of known bugs, and shown on a real XRootD cluster by a model.

**How it showed.** One of two data servers lost its mount. A rule's 20 copies all landed on the bare mount point, and the rule was OK.

**Cause.** The marker was asked for through the redirector, so any server's would do. And each hour it was made on every server again.

**Fix.** A server must show the marker itself to get a file, and for a file on it to pass a check: see [new-server-is-unguarded](new-server-is-unguarded.md).
Kestrel makes markers only once, when the store is added. It then leaves out a server that lacks the store's folder, and one where that is
empty while others have files. A server that is first seen later is ambiguous, so it is refused until the site makes its marker. `kestrel status` names it.

**Cost.** A `mkdir` at the site for each new server or replaced disk. Until then a redirector that sends all writers to the emptiest server gives the store no new files.

**Still open:** the store's folder is itself the mount point, it is empty on every server, and one lacks its mount at the moment of `kestrel store add`.
Every answer of that server is then the same as a sound one's, so only the site can tell, as for a single server that is added so.
By the code, a guard file such as `NOT_MOUNTED` on that mount point counts as content, so that server is then the only one marked.
When the mount returns its marker is gone, so it is reported and bears no more witness.

**Tried and dropped.** Asking the site to mark the servers of every new cluster too: the steps of 0.2 for adding a store would no longer give one that works.
Letting an unproven server take copies that bear no witness: nothing would ever prove it, and its rules would be OK on hidden files.
Marking a later server once it shows any file: a bare mount point may hold strays.

**Test.** `tests/drivers/test_xrootd_bare_server.py` and `test_new_data_server.py`.
`tests/known/test_new_bare_server.py` shows what is still open, as an expected failure.
