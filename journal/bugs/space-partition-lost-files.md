# An unmounted partition of one XRootD made its files lost

**Found by:** an independent test of the connectors, by a model.

**How it showed:** With `oss.space`, sound files were unlisted at once and could be written off, and deletions that did nothing
were recorded.

**Cause:** The marker lies on none of the partitions, yet was trusted to speak for all. Every reading request follows the link, so
a name whose target is away looks like no name.

**Fix:** XRootD's rename looks at its destination without following links, before it looks for its source. So after a 404, a
rename of a random name onto the path tells the two apart, and moves nothing. A link that is left gets `verify.patience`, for
unlisting and for deletions. No write-off rests on such a store's "not found" before `verify.patience`, since a read-only one
refuses the rename. A new file that the server writes onto the bare mount point is hidden when the mount returns, and is then lost
like any other that its store drops.

**Cost:** One more request for each 404. A dead partition's replicas are repaired after a day, as at a cluster, unless they are
declared lost.

**Test:** `drivers/test_real_storage.py`, `test_a_link_to_a_partition_that_is_away_is_told_from_a_lost_file`, at a real XRootD,
which failed without the fix. The reproducing script is clean.

**Tried and failed:** Giving one XRootD a cluster's patience in everything, and then in all but unlisting. The fault test failed
with both: real losses stayed listed for a day, and a dead upload kept its dataset's rules from being OK.
