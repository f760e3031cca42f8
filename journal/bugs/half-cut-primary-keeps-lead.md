# A network fault at the primary alone stopped all writes, and nothing failed over

**Status:** fixed in the three forms that were found, and in [two more](closed-port-keeps-lead.md). Open if no synchronous standby is named.

**Found by:** an independent test of failover and upgrades, by a model.

**How it showed:** No write for as long as the primary was cut from the API and the third node, had its port closed to both standbys, or lost its large packets. No data was lost.

**Cause:** A primary stepped out only if it reached both others itself. And one that fed neither standby dropped its standby's name from `/sync`, after which only it could lead.

**Fix:** Each part ends in the ordinary failover, so none needs a new argument for safety.
- A watchdog tells the others whether it reaches all three nodes. A primary takes that word for a node that it cannot reach.
- A primary steps out if both standbys answer, and neither has got any of the WAL that it has.
- With no standby at all, it leaves the last name in `/sync` for 10 s, which gives it the time for that. Only that standby can confirm a commit meanwhile.

**Cost:** A stall of both WAL streams for about 3 s is now a failover. A node that returns while both standbys are away may wait up to 10 s for its old name to go.

**Test:** `test_a_primary_whose_wal_reaches_neither_standby_hands_over` in `tests/launcher/test_sick_node.py`, and the last two of `tests/unit/test_fitness.py`. The find's script is clean in its three forms.

**What is left:** The fault may begin while no standby is named, or `catalogue.failover_after` may be longer than those 10 s. The primary could then name the standby that is ahead, as one without a disk does.
We did not build that: if the standby that confirmed last has stepped back, the primary has the only copy, and that would throw it away. The fix for the closed port does not reach this case, since it too ends in the failover to a named standby.
The expected failure is in `tests/known/test_catalogue_nodes.py`.
