# Going on from one node of three

**The problem.** The primary and the third node were destroyed under load. The synchronous standby had every acknowledged write, but could neither serve nor be dumped.
The documented way, a new cluster and a restore, lost 53 and 45 of some 900 uploads in two runs.

## How the survivor serves

| Option | Outcome |
|---|---|
| Dump it, and restore into a new cluster | Not built. It takes as long as the catalogue is large, and needs two new machines first |
| Force a new etcd of one member, and grow it | Not built. The old two are a majority of the old etcd, at addresses that Patroni and the watchdog ask. One answer from them names another leader, and Patroni would rewind the survivor to it |
| Run PostgreSQL with neither etcd nor Patroni, until both other addresses hold nodes that have given up their past | Chosen (`launcher/ha/interim.py`). The new etcd can meet no old member, and the code for failover is unchanged. One replacement at first gave [only an asynchronous copy](bugs/k08-interim-commits-on-one-disk.md) |

## How many disks a commit waits for

With two of three disks lost, the survivor either acknowledges nothing, or risks it. Until 0.5 it risked it unasked. Now it waits, and `--one-disk` is the operator's way to take the risk.

| Option | Outcome |
|---|---|
| Name the replacements once one is in step | That was 0.5. PostgreSQL turns the wait on only when its checkpointer has read the setting. With that process paused, a commit was acknowledged from one disk after the replacement had joined |
| Name them from the start, with `synchronous_commit = local` meanwhile | It does nothing: each of Kestrel's connections sets that to `on` |
| Restart the survivor when the first is in step | It would end the other's clone, which may have run for hours |
| Wait for `backup.to` | Only where that is set and has outlived the site, and a folder that hangs would stop the catalogue |
| Name them from the start, and drop the record `paired` | The first plan. But the record says whether the heir must compare its disk after a restart. Without it, an heir that restarts alone waits for a replacement that waits for it |
| Name `nobody` from the start, and the replacements once `paired` is noted | Chosen. The setting is never empty, so the checkpointer has no part in it. And no follower confirms a commit before the record says that one may have |

The protective changes are made in a private start, which waits for nobody and tells nobody anything.
The command does not wait for the replacement: that may take hours, and new host names need a restart of the survivor in between. So the list of what was called off,
and with several cells the mending, are left to `kestrel recover`, as they already were when a cell was silent. The stores are claimed only once a commit is confirmed.

## Keeping the old two out

The fence cannot, since they confirm each other's commits. Nor can the timeline, since they may promote as often as we do. A new system identifier would need a visit to every machine.
So each take-over begins an *era*, a setting that every server shows. Nodes ask each other for it, and processes remember the latest. Where no packet passes between old and new, the stores are the only
common ground, so they are [claimed](markers.md#claiming-the-stores) at once.

### Word through the stores

The claim stopped only the old side's deletions. Its API went on acknowledging writes that would be given up. [No design ends that](bugs/k09-cut-off-nodes-work-on.md) in a whole cut, but most cuts leave some store that both sides reach.

| Option | Outcome |
|---|---|
| Stop the API when a store shows the claim | A trial restore that was resumed by mistake would stop the real cluster. And the claim is cell 0's, and waits for a commit |
| Ask each store for one agreed name | A site that sees the question can make the folder, and stop the whole catalogue |
| List each root for a folder that names a catalogue and its era, sealed with the signing key | Chosen (`runner/era_signs.py`). Finding it counts as meeting a server of that era, so the rest was there. A restore into a new cluster has another identifier, and begins no era |

It costs nothing while all three nodes answer. While one is silent, each API process, registrar and reaper lists up to three roots every two seconds, and each root at most once in ten.
The folders stay. If no auditor of the new side is running, they wait for one, and so for the first replacement.

Tests by another model changed two things.

- The claim of the stores now waits for a replacement, so an old reaper could go on deleting for hours. It now looks for the folders too.
- Going back to the old nodes meant removing every folder by hand. With one left at an S3 store, the cluster served until a node went down, and then stopped. Going back is now a take-over, whose era outdates them all.

## Whether anything is missing

It cannot be proved from the survivor. A site that burns, and one that is cut off, names its other node and burns later, look the same from outside. So deletion is always paused, and the
command names the time for the operator to judge. Two guesses at what evidence will do were wrong, both found by reading:

- *The role in the survivor's copy of etcd.* A node that was down for an hour still has its name there.
- *The role in an etcd that has a majority.* Two empty replacements can make a majority for that same old copy.

So only a loss that the watchdog saw happen counts. A cut in the backup that is later than the survivor's last commit overrules it.

We first called such a survivor complete, and left it to the operator to add `--ran-on`. That [took unknown for safe](bugs/cut-off-survivor-called-complete.md).

| Option | Outcome |
|---|---|
| Take refused connections, or the last commit that the API saw, as proof | Not built. A firewall refuses too, and the lost site may have had an API of its own |
| Always protect, and delete the watchdog's record | Not built, though simplest. After a plain power cut it too would void the feed's cursors, report abandoned uploads as lost, and keep a cell closed until all answer. The fault test would have had to excuse the first two |
| Protect, unless the operator says `--stopped-first` and the record bears that out | Chosen. The record can now only speak against a survivor |

## Several cells

At first each cell's take-over paused deletion through cell 0 before it served. But a lost site takes two nodes of every cell. So each now changes only its own cell, one that may lack writes
closes itself, and the last command mends them as after [a restore](restoring-cells.md). Asking whether a cell has a primary was not enough to tell which is the last: a lone primary answers, and commits nothing.
