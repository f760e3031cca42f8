# A snapshot from while the count hangs does not show as old (K7)

**Known issue (loss).** A snapshot of a catalogue node's disk does not show as old if the machine's folder hung from then until the machine went down. Put back while a second node is down and the third is behind, it can cost acknowledged writes.

**Partly fixed.**

**Found by** a review of the documented limits, by a model.

**How it shows.** The machine's folder hangs, or a debugger holds the counting process, while the etcd member runs on. A snapshot of `catalogue-N/` from then matches the record, if the machine goes down before the count goes on. Put back while a second node is down and the third is behind, it can cost acknowledged writes.

**Cause.** Etcd does not wait for the count. So the last half second before a power cut is never covered either.

**Fixed so far.** A count that is [paused, or cannot be recorded](k07-paused-counter-hides-old-disk.md).

**Weighed.** Killing a member whose count stands would restart members whenever the system's disks are slow, all three at once if they share storage. Counting on the disk without waiting for the record would shut sound disks out after a plain power cut. Only keeping etcd's log in the machine's folder closes the gap, and that moves every sync of etcd to the system's disk. Not built.

**Test.** `test_a_snapshot_from_while_the_machines_folder_hung_shows_as_old` in `tests/known/test_catalogue_nodes.py` is expected to fail.
