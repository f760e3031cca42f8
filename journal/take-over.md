# Going on from one node of three

**The problem.** The primary and the third node were destroyed under load. The synchronous standby had every acknowledged write, but could neither serve nor be dumped.
The documented way, a new cluster and a restore, lost 53 and 45 of some 900 uploads in two runs.

## How the survivor serves

| Option | Outcome |
|---|---|
| Dump it, and restore into a new cluster | Not built. It takes as long as the catalogue is large, and needs two new machines first |
| Force a new etcd of one member, and grow it | Not built. The old two are a majority of the old etcd, at addresses that Patroni and the watchdog ask. One answer from them names another leader, and Patroni would rewind the survivor to it |
| Run PostgreSQL with neither etcd nor Patroni, until both other addresses hold nodes that have given up their past | Chosen (`launcher/ha/interim.py`). The new etcd can meet no old member, and the code for failover is unchanged. One replacement at first gave [only an asynchronous copy](bugs/k08-interim-commits-on-one-disk.md) |

## Keeping the old two out

The fence cannot, since they confirm each other's commits. Nor can the timeline, since they may promote as often as we do. A new system identifier would need a visit to every machine.
So each take-over begins an *era*, a setting that every server shows. Nodes ask each other for it, and processes remember the latest. Where no packet passes between old and new, the stores are the only
common ground, so they are [claimed](markers.md#claiming-the-stores) at once.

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
