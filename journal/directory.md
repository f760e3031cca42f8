# Which cell has a name

Each cell's unique index judges only its own names. Something must stop two cells from making the same one, and find a name without asking all of them.
[docs/cells.md](../docs/cells.md#the-directory) says what was built. This says why, and what it costs.

## Choices

**Who claims.** If only routes claimed, a daemon or a forgotten route could make a name twice. If a transaction failed with the names that it lacked, and was repeated,
work that makes names in several steps would run once for each step. So the functions that insert names claim for themselves, on another connection, and a route that has
claimed already presents its answer. Such a wait holds the transaction's locks, so it ends after 2 s, and the rest of a failover is awaited holding nothing.

**The transaction that began before the join.** Python cannot stop it: its grid has no cells. A trigger can, but one cell should pay for none.
Making the triggers when cells are first listed does both. It also waits for all who have written a name, so no name is both unseen by the first claim and unchecked.

**Old names are not all permanent.** The design let cell 0's `dids` answer for them. But an upload can be abandoned, and an early path is not in `dids` at all.
Cell 0 could be told that a name was its own, lose the row, and make the name while another cell claimed it. Writing an entry as the row goes would fail where the key is taken.
So `early_paths` answers too, and a row that goes leaves its whole name in `vacant_names`. For the same reason hints are kept by name: an old name may share a key with a new one.

**Rule ids.** The design said that colliding keys are harmless, since the name is simply born in the winning cell. A rule cannot be: it is stated at its DID's home.
An id that was first tried on other data and refused would have been unusable too. So the winning cell gets a row in `stated_rules` that points to the DID.
A client may also choose an id that looks like a cell's own, even one of a cell that joins later. So every client's id is claimed, and the number in an id is only the first place to look.

**Which cells hold the directory** is fixed in cell 0 by the first claim, and not read from the grid. A process with an old grid would else ask the wrong cell, and be told that there is no such name.

## Measured

`python -m benchmarks.directory`, once, on a machine whose 32 cores had a load of roughly 30 to 50. So trust the bytes, and not the times. One server, no standby.
The directory had 2 million names from datasets of very uneven sizes, 300 of which were being filled at a time. The key was fixed before these names were written.

| | Last four digits left out of the key's first half | A plain hash |
|---|---|---|
| Bytes a name, with the index | 74 | 76 |
| Names that shared a key | 0 | 0 |
| Bytes of WAL a claim, in the 5,000 after a checkpoint: names that end in a counter | 544 | 3,906 |
| The same, for names that end in a time of day | 3,535 | 3,931 |
| The same, for names that are GUIDs | 3,549 | 3,924 |
| The same, for a mix of the three | 2,873 | 3,919 |
| µs a claim, in batches of 1, 30 and 1,000 | 791, 83, 29 | 1,324, 90, 32 |
| µs a read, likewise | 742, 68, 24 | 1,161, 69, 22 |

The times are the caller's, with the hashing and the fence.

The design expected 300 bytes of WAL against 5,000. **That gain holds only for names that end in a counter.** For the others nearly every claim writes a whole page,
and the small difference above may come only from the index's shape. A directory of 900 million names will seldom meet a page twice between checkpoints, so plan on a page a claim for such names.
Leaving all digits out was not tried. It would help dated names, but put a whole campaign under one 32-bit hash, where keys collide often and scatter its births.
