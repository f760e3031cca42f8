# A data server that had lost its mount took files, and got the marker (partly fixed)

**Found by** the project's own list of known bugs, and shown on a real XRootD cluster by a model.

**How it showed.** One of two data servers lost its mount. A rule's 20 copies all landed on the bare mount point, and the rule was OK.

**Cause.** The marker was asked for through the redirector, so any server's would do. And each hour it was made on every server again.

**Fix.** The catalogue records which servers have been given the marker, and none gets it twice. Such a server must still show it to be chosen for new files, and for any file on it to pass a check.

**Cost.** A column, and three more requests for each check that passes in a cluster. Their effect on throughput was not measured. A server whose disk was replaced needs its marker folder made again. Until the redirector forgets that a server had the marker, the whole store may count as down.
**Still open:** a server that is first seen without its mount cannot be told from a new, empty one. A listing can still miss the newest dump, which only delays an audit: a redirector never names all its servers.

**Test.** `tests/drivers/test_xrootd_bare_server.py`. Seen to fail with the new checks taken out.
`tests/known/test_new_bare_server.py` shows what is still open, as an expected failure.
