# `kestrel audit accept` left an XRootD cluster with no marker for good

**Found by** an independent test of the fixes to XRootD clusters, by a model.

**How it showed.** No new marker was made. Later a server lost its mount, a dataset was moved there, and 12 of its 20 files ended at no store.

**Cause.** The command cleared the marker but not the list of marked servers, which since the fix of `new-server-is-unguarded` says that the cluster needs none. The roll call then took the root folder for the marker.

**Fix.** Both are cleared together, and a roll call that began earlier cannot record the old marker as lacking.

**Cost.** None.

**Test.** `tests/audit/test_write_offs.py`, `test_accepting_a_cluster_forgets_its_servers_and_no_late_roll_call_brings_them_back`. Seen to fail without the fix. The reproducing script is clean.
