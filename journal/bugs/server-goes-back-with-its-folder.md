# A lone server that goes back with its machine's folder is not noticed

**Known issue (loss).** If a lone server or cell goes back together with every machine's folder that knew its later commits, as in a snapshot of a stopped machine, that can go unnoticed. An erasure that was undone is then carried out. So restore a backup at once, or with one cell run `kestrel restore --in-place`.

**Found by** a model that tested release 0.6, as the rest of [L4](l4-own-server-loses-last-second-unnoticed.md).

**How it shows.** An erasure is undone, and the cluster is stopped. `catalogue/` and `commits/` are put back to before the undo. The cluster starts with no doubt, and deletes the only copy.

**Cause.** [The record of acknowledged commits](../acknowledged-commits.md) is only in the machines' folders and in their processes.

**What a fix needs.** A record outside the machine, such as at the stores, that is written before an undo is answered.

**Test.** `tests/known/commands/server-goes-back-with-its-folder.py`. Its control puts back the disk alone.
