# A network fault at the primary alone stopped all writes, and nothing failed over

**Status:** fixed in the three forms that were found, and in [two more](closed-port-keeps-lead.md). A primary that has had no standby since its promotion was fixed last.

**Found by:** an independent test of failover and upgrades, by a model.

**How it showed:** No write for as long as the primary was cut from the API and the third node, had its port closed to both standbys, or lost its large packets. No data was lost.

**Cause:** A primary stepped out only if it reached both others itself. And one that fed neither standby dropped its standby's name from `/sync`, after which only it could lead.

**Fix:** Each part ends in the ordinary failover, so none needs a new argument for safety.
- A watchdog tells the others whether it reaches all three nodes. A primary takes that word for a node that it cannot reach.
- A primary steps out if both standbys answer, and neither has got any of the WAL that it has.
- With no standby at all, it leaves the last name in `/sync` for 10 s, which gives it the time for that. Only that standby can confirm a commit meanwhile.

**Cost:** A stall of both WAL streams for about 3 s is now a failover. A node that returns while both standbys are away may wait up to 10 s for its old name to go.

**Test:** `test_a_primary_whose_wal_reaches_neither_standby_hands_over` in `tests/launcher/test_sick_node.py`, and the last two of `tests/unit/test_fitness.py`. The reproducing script is clean in its three forms.

**If the name was dropped:** A standby that returns with all that it confirmed is now [named again](../replacing-a-standby.md), although it is not fed, and one that runs keeps its name. The primary then steps out as above.
The test is `test_a_primary_that_feeds_neither_standby_is_replaced_although_none_was_named`. At first [it did not help](k44-unfed-primary-drops-its-standby.md) after a restart of Patroni, or
if the position lay inside a WAL record.

**A new primary that no standby has ever followed (K43):** It has acknowledged nothing, but both others are on the timeline before, and Patroni promotes neither.
After 30 s in which both run unfed, it checks that the furthest is on that timeline and has reached the fork. It then kills its servers and names that one its successor, which etcd refuses if a standby was named meanwhile.
It gives up its disk, as one that cannot start does. We had held back because two standbys that wait for a rewind look the same. The mistake would cost a clone, and no write.
The former expected failure is now `test_a_new_primary_that_has_never_fed_a_standby_is_replaced` in `tests/launcher/test_sick_node.py`.
