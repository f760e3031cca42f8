# Comparing the nodes

**The problem.** Under 0.4 a node could rejoin with [a hole in its history](bugs/hole-from-0-4-stays-in-standby.md). Nodes compared only positions, so it stayed, and its writes were lost when that node led.

| Option | Outcome |
|---|---|
| Clone both standbys at the upgrade | Built and left out. Three runs had 20, 20 and 2 rules, then 20, 20 and 20, then 4, 20 and 18. The last ended as **18, 18, 18**: a spoilt node led, and the only sound disk was overwritten |
| Compare the WAL at each fork | It has been recycled |
| Compare the positions in the pages' headers | Not built. It would be quick, and cover indexes. But a record of hints may move a standby's page and not the primary's, and the commit log's pages have no such position |
| Hash every table on all three at once | The first plan. But a scan on a primary sets hints, and each page that it hints goes whole to the standbys. So reading a primary with a hole would overwrite the sound copies |
| Hash the two standbys, move the primary, and hash the two standbys again | Chosen |

**One moment on several nodes.** A standby cannot import a snapshot. So the primary's tables are locked until both standbys have replayed all, and have opened theirs. The primary then keeps a snapshot of its own, so that no vacuum ends their reading.
`kestrel check --nodes` does the same while the catalogue serves, and then reads the primary too, as its clients do anyway.

**Indexes and sequences.** A later write to a table's page mends it on the standbys, and may leave the hole in an index. Checking indexes needs an extension in the catalogue's database, so they are rebuilt instead. Each sequence is set to the highest value on any node.

**Who is right.** No majority decides, since a node may be the clone of a spoilt one. The operator does, by a take-over. That already keeps the other disks, clones a node that returns late, and pauses deletion.

**Who pays.** Only a replicated cell whose first migrations were applied before 0.5, and whose server has ever been backed up. Every other notes at its first start that it need not, so that a restore of an old backup does not make it pay later.
The comparison comes before the migration, which no process of the new version starts without. It could run while the cell serves, but a primary with a hole would then answer wrongly, and spoil the others.
