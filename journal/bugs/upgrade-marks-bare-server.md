# The upgrade from 0.2 gave the marker to a bare mount point

**Found by** an independent test of the fixes to XRootD clusters, by a model.

**How it showed.** A data server lost its mount under 0.2, which went on writing there. After the upgrade it got the marker. A dataset was moved to the cluster, and when the mount was back 9 of its 20 files were at no store.

**Cause.** The first round of marking took any content for a sign of the mount, also at a cluster that had been written to.

**Fix.** A cluster that has a marker gets no more of them. The round only records who shows it, and `kestrel status` names the others.
Files on those are found but not beside the marker, which is never a sign of a loss: they stay listed, and bear no witness until the site makes the folder.

**Cost.** A `mkdir` at the site for a sound server that 0.2 never marked. A marker that 0.2 itself put on a bare mount point cannot be told from a right one, so the changelog has the site look for those.

**Test.** `tests/drivers/test_new_data_server.py`, `test_a_cluster_of_the_last_release_gets_no_more_markers`, seen to fail without the fix. It replaces a test that demanded the marking. The reproducing script loses nothing.
