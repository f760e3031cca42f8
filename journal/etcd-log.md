# Where etcd's log lies

**The problem.** Every check of a node's disk rests on etcd. Its log lay on that same disk, and an old one showed only by a count that went up twice a second, on the disk and in the machine's folder.
Three bugs came of a count that stood while the member ran ([1](bugs/uncounted-etcd-disk-votes.md), [2](bugs/k07-paused-counter-hides-old-disk.md), [3](bugs/k07-count-stands-while-member-runs.md)). No count closes them all, since etcd does not wait for it.

| Option | Outcome |
|---|---|
| Pause the member, by a kernel timer, when the count stands | Not built. It leaves the last second before a power cut |
| Act on a change of roles only once the counts have passed it | Not built. Each failover would wait for a count on two machines |
| Two members on each machine, one on each disk | Not built. Any two majorities of six share two members, so it is exact for either disk. But every part that knows of three members would change |
| Move the log into the machine's folder, and delete the count | The first plan. But the count also showed a folder that went back alone, as when a system's disk is rolled back. With the log there, that would have gone unseen however old the snapshot |
| Move the log, and let the count guard the folder | Chosen |

The folder was trusted already: it has the era, the catalogue's identifier and the last contact. Now all that judges a disk lies outside it, and a snapshot of the disk from any moment is safe.

**The count's blind moments.** A folder that goes back without the node's disk passes if the snapshot is from the last half second before a power cut, or from while the count hung.
The second option above, at first rejected, [closed that](bugs/folder-goes-back-while-count-stands.md). The wait had been reckoned as up to half a second, but a count can be made on demand.
At first a disk with no count passed any log, [which lost writes](bugs/old-folder-votes-with-empty-disk.md).

**The move.** The first start copies the old log, if the old count says that it is the latest, and renames the copy when it is whole. Once there is a count beside the new place, no log on the disk is read again.

**What it costs.** Etcd syncs on the system's disk, and the watchdog times only the node's. Three disks no longer carry an etcd that agrees with them. So putting all three back, or moving them to new folders, is now a take-over, with two clones.
That replaced a way of its own, by which the last primary named the third node, and it pauses deletion, which that did not.
