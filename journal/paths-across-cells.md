# Whose path it is, with several cells

## The problem

Cells share the stores. In one cell, a unique index on `claimed_paths` lets only one of a registration and a clean-up win a path, and a dump is compared with one table of replicas.
With several, each would call the others' files dark. A trial of the design had also shown a loss: one cell adopted a path that another had written, and that one then erased its file.

## Where claims lie

None of these was timed. The sizes are reckoned from the rows.

| Option | For | Against |
|---|---|---|
| All claims in cell 0 | No new table | An import adopts every replica. At about 200 bytes with its four indexes, 900 million are 180 GB in one cell |
| Claims with their files, and each claimant asks all cells | No new table | Any cell's outage stops all registration |
| An entry in the names' directory, as first designed | No crossing for most claims | The first claim would stand for good, but a drain gives claims up. Old claims in cell 0 would need the triggers for vacant names too |
| **Claims with their files, and a row in a directory cell that leads to each** | Searches by content stay local. An upgrade writes nothing, since no row means cell 0 | A crossing for each batch. It needs one anyway, to drop cell 0's rows of dark files |

The row is only a lock and a pointer. The truth is the claim, so a drain that frees one, or a restore of its cell, need not tell the directory.
A restore of the directory does lose rows: `kestrel check` shows that, and `path_cells.refill` mends it.

The design gave paths with Kestrel's suffix no entry, and had the suffix's cell keep their claims. They get a row like any other, and that cell is asked besides.
Otherwise a path's judge would change when a cell with that number is added.

## What was easy to get wrong

- **A lost claim is not yet visible.** The directory's branch may commit before the file's. A plain look then finds no claim, and both win. Only an insert waits for a prepared row, so the look is an insert that is undone.
- **The suffix has 15 hexadecimal digits.** Ids of cell 4,096 and above have 16, and their paths would not be recognised as Kestrel's. Cells now end at 4,095.
- **The scrubber walked ids from 0,** at most 20,000 a step. In cell 1 it would never have reached a file.
- **A cell that is behind the grid** would make a store's marker again, perhaps on a bare mount point. It now catches up first.
- **A lowered life of delete tokens** was remembered only by a catalogue that had names. Cell 0 may have none, and it deletes the dark files.
- **Serials differ between cells within one revision.** An heir's order from one cell could seem later than an inheritance in another, and so reach the inherited data. Each page of a handover takes the highest serial of all cells.

## Paths of unknown cells

They could have been listed as dark and held. But an approval would then delete a lost cell's data, and registering them would let that cell, once restored, delete another's only copy.
So they are left alone, and the dump's note counts them.

## Deletions after an import

Any cell may list a link to a path that is to go, so each reaper's batch asked every cell. That is cells squared in statements and connections, and one silent cell stopped all deletion.
A link has its target's size and checksum. So the directory now says which cells have ever adopted a content, and a batch asks cell 0, the directory, and those. That is nearly always its own cell alone.

| Easy to get wrong | What is done |
|---|---|
| A directory that was put back lacks rows | They lie in `path_cells`, and the newest are vouched for as a path's are |
| Claims from before the upgrade, or before a restore, have no rows | A cell is asked until its steward has walked its claims in the present era. So no step of a restore has to know of this |
| A claim shows in its cell while the directory's branch is only prepared | The reader first waits out the branches that are prepared there. After 0.125 s it asks every cell |
| A dark file's checksum is unknown, or its path can be decoded twice | It asks every cell |

It costs the directory a row for each adopted file, beside the one for each adopted replica. It has not been timed.
