# A node that rejoined with a hole under 0.4 keeps it after the upgrade

**Known issue (loss).** Under 0.4, a former primary's disk that was put back could rejoin with writes missing. The upgrade does not find that, and they are lost if the node leads. [Clone it again](../../docs/upgrading.md).

**Open.**

**Found by** the model that fixed [the hole's cause](old-primary-disk-rejoins-with-a-hole.md).

**How it shows.** Under 0.4, with `backup.to`, a former primary's snapshot from before a power cut is put back, and rejoins. After the upgrade all three nodes are in step, and that one has 21 rules where the others have 40.

**Cause.** Nodes compare positions in the WAL. This one's position and timeline are right, and only its pages differ.

**Tried, and left out.** The first primary after the upgrade marked its data folder. A standby without that mark had itself cloned while no commit depended on it, and the synchronous one first gave way to the other.
That was 17 lines in the watchdog. The test's script ran three times on it, and the cloning took 18 to 26 s and held up no write.

| Before the upgrade | Rules on the three nodes | Afterwards |
|---|---|---|
| The node with the hole is a standby | 20, 20, 2 | 20, 20, 20 |
| It leads, and no hole showed | 20, 20, 20 | 20, 20, 20 |
| It leads, with a hole | 4, 20, 18 | **18, 18, 18** |

In the last run a damaged primary had spoilt one standby, that one led after the upgrade, and the only sound disk was overwritten. No position tells which disk is sound, so the cloning can make a loss final that could have been mended.
Keeping the old disks would need room for a second copy on every upgraded cluster, and the wrong one would still lead. Each such cluster would also be a node short during two clones.

These were only weighed.

| Way | Why not |
|---|---|
| Compare the WAL at each fork | It has been recycled, unless the upgrade follows at once |
| Compare the contents of all tables at one position | It would find the hole. But replay must stand still on both standbys while the whole catalogue is read, and something must then judge which node is right |

[The upgrade steps](../../docs/upgrading.md#from-04) say how to clone such a node.

**Test.** `tests/known/disks/hole-from-0-4-stays-in-standby.py`.
