# A node that rejoined with a hole under 0.4 keeps it after the upgrade

**Open.**

**Found by** the model that fixed [the hole's cause](old-primary-disk-rejoins-with-a-hole.md).

**How it shows.** Under 0.4, with `backup.to`, a former primary's snapshot from before a power cut is put back, and rejoins. After the upgrade all three nodes are in step, and that one has 21 rules where the others have 40.

**Cause.** Nodes compare positions in the WAL. This one's position and timeline are right, and only its pages differ.

**No fix was tried.** These were weighed.

| Way | Why not |
|---|---|
| Clone both standbys once, at the upgrade | If the node with the hole leads by then, that replaces the two sound copies with the bad one. It also needs room for a second copy on every cluster |
| Compare the WAL at each fork | It has been recycled, unless the upgrade follows at once |
| Compare the contents of all tables at one position | It would find the hole. But replay must stand still on both standbys while the whole catalogue is read, and something must then judge which node is right |

[The upgrade steps](../../docs/upgrading.md#from-04) say how to clone such a node.

**Test.** `tests/known/disks/hole-from-0-4-stays-in-standby.py`.
