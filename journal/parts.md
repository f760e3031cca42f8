# The home decides, and parts follow

A file never leaves its cell, but real datasets borrow files from anywhere. So a collection needs rows in several cells, and they must agree.

## Options
| Option | Outcome |
|---|---|
| Run each change in every part | In a prototype, parts that chose for themselves split 7 of 12 datasets between stores. One stayed at a store that no longer matched. The rule said OK both times |
| Run it once at the home, and copy the rows | Taken. The functions of one cell are unchanged, but for reading totals from all parts |
| Send each change as a message | Not tried. Each kind of change would need one, while a comparison of rows also makes a new part and mends one that is behind |

## Where the code left the design
- **The guard does not take the collection's gate, but one for its list of parts.** The guard fires after files are held, which would turn the order of locks round. And a spreading then stops no upload at the home.
  Placements share 256 gates, since one rule may place 300,000 datasets.
- **There is no revision of a collection.** A sending holds a gate at the home and in each part until it commits, and a reader of a rule's state shares those. So it waits where it would have said "pending".
- **The evaluator of a part chooses stores itself,** from all parts' totals, and writes them at the dataset's home. A request to the home would have needed a queue.
- **The guards are created when the second cell joins.** A catalogue of one cell then has no trigger to skip.
- **Entrances do not route.** A caller goes to the home, and the guard refuses one that forgot. Only the daemons' own changes find their way there.
- **An objection to an erasure is a restart of its window,** told as an age, since the clocks differ.

## What we got wrong
- A part was to have all of its dataset's placements. But those have no index by dataset, so it gets those of the rules above it. A dataset that spread while its container was detached
  then came back without one, and its evaluator chose again, met the home's row, and retried for ever. Now a part asks the home for what it lacks, and a placement is deleted in every cell.
- Two first tests passed without their checks. A revision that misses a placing collides with it anyway, unless the dataset is linked after the plan. And an undone rule chose the same stores anew, until the others had copies.
- Gates go by an id's low 31 bits, so the first collections of all cells share one. A test of three links hung on that, and others could have passed for it. The tests' cells now begin at different ids.
