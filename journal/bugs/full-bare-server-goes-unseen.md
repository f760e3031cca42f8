# A full or read-only data server lost its mount unnoticed, and its sole copies were written off

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** At a real XRootD cluster, the status said "All is well". After `verify.patience` the server's sole copies were unlisted, a write-off was accepted, and the good bytes were deleted when the mount returned.

**Cause.** The roll call asked the servers that the redirector named, and those already known to lack the marker. A redirector names a server only if it has the folder or takes new files.

**Fix.** It also asks each server that has ever shown the marker, unless that was in a folder which the store no longer has.

**Cost.** A request a minute to each server that has left. One that has left and still answers, without the folder, shows in the status until the marker is made there or `audit accept` is run.

**Test.** `test_a_marked_server_is_asked_though_the_redirector_no_longer_names_it` in `tests/drivers/test_new_data_server.py`.

**Tried, or left.** A server that does not answer still counts as away, and is waited for only for `verify.patience`. One that answers with an error [no longer does](failing-server-leaves-roll-call.md).
