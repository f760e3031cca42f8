# A clone removed a linked data folder, and filled the wrong disk

**Found by** an independent test of the catalogue's fixes, by a model.

**How it showed.** Two clones failed, Patroni removed the link, and the third lay in the cluster's folder.

**Cause.** The draft was made beside the link, and renamed over it.

**Fix.** The link is resolved in one place, so Patroni, the clone, the rewind and a disk that is set aside all work where it
leads.

**Cost.** The folder that holds the link's target must be writable and on the same disk. Otherwise the clone says so and does not
begin.

**Test.** `tests/launcher/test_returning_disks.py`, `test_a_data_folder_that_is_a_link_is_cloned_and_set_aside_where_that_leads`.
Seen to fail without the fix. The reproducing script is clean.
