# Which dataset gets a lost one's files

**Status:** in force. Nothing was timed; the options were weighed by argument and by the tests in `tests/cells/test_mending.py`.

**The problem.** `kestrel recover` went by names. After a restore, a name may be another dataset's: a twin that was made while the directory lacked it, or one that somebody has made since.
Files that join it get its rules and its erasure.

| Option | Outcome |
|---|---|
| By name, but for a twin that the restore has renamed | Built for 0.5. A twin that only the restored cell had is gone, and so is never renamed |
| By name, if that dataset is newer than the restore, or has the same owner | A guess. Its maker may have meant other files, and may have given it a lifetime |
| **By id** | Chosen. Any other dataset is left alone, and the files go into `NAME.recovered-ID` |

A dataset that is made again gets a new id, so its home records which ids it stands for. One id would not do: after a second restore, two replaced catalogues know it under two ids,
and the older would have had a dataset of its own made. So each keeps a set, and two are the same if their sets meet.

A file that is or was in the dataset with the former name is left where its owner put it. That also covers a repeat after an upgrade, since 0.5 recorded no ids.

**Cost.** An owner who makes a dataset again before the recovery, as `rucio upload` does unasked, finds the older files in `NAME.recovered-ID`. Each page of memberships takes two more reads and a transaction.

A restore [gives no id out again](bugs/recover-takes-reused-id-for-lost-dataset.md) that a replaced catalogue has used. Comparing the moments of creation was weighed, but each cell has those by its own clock.

**What remains.** After a restore by 0.5, or one that could not read the catalogue in question, a dataset that gets both the name and the id of a lost one is taken for it.
The comparison of orders and of `monotonic` goes by name too. It only calls erasures off and sets that flag, so a wrong match keeps data.

## Three leads

| Lead | Change |
|---|---|
| One refused file kept the others out of their dataset | After a refusal each is tried alone |
| If the directory's backup knew neither twin, an erased one could win the name | Live collections claim first. That is one more pass over a restored cell's collections |
| The search for a renamed collection's twin could read the rest of the scope | It asks for the name itself, or for a range if the name was cut. Several cells always run on Kestrel's own servers, which sort by bytes |
