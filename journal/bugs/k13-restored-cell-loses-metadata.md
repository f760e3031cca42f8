# A restored cell got a dataset's newer rule back, and silently showed its old metadata

**Assumed.** It needs the loss of every disk of a cell, and [no restore can do better](../what-only-lost-disks-knew.md). The loss is reported.

**Found by** a reading of the manual's limits, and then shown on real processes, by a model. The list of losses was empty.

**Cause.** Only a collection's home has its metadata. When that cell is lost, no survivor has the writes since its backup.

**Fix.** The restore says so, and lists each collection that is otherwise up to date as a `possible metadata change`.

**Cost.** The list names every spread collection of that cell, changed or not.

**Why no restore can do better.** Take two histories that differ only in one value of metadata, written after the backup's end. Once all the home's disks are lost, the backup and every other cell are the same in both. So a restore shows the same value in both, and is wrong in one.

**Tried, and undone.** Each part kept a copy of its collection's metadata, sent in the change's own crossing (025cae89). The find's script passed.
But each change then needed all of the collection's cells, and got 503 while one was away. A collection or file in one cell still lost it, like every write since a lost cell's backup.
A copy that may lag was weighed: a restore could then put older metadata over newer.

**Test.** `test_a_lost_home_calls_off_an_erasure_that_it_got_from_a_part_and_gives_its_rules_back` in `tests/launcher/test_restoring_cells.py`. `test_a_lost_home_gets_its_newer_metadata_back` in `tests/known/test_several_cells.py` demands the metadata itself, and is expected to fail.
