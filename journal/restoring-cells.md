# Restoring some cells, or all

## The problem

Each cell has its own archive. So after a restore the cells are at different moments: seconds apart if all went back, and hours
if one came from a dump. A crossing may be in one cell and not in another. A part may have a collection that its home lacks, a cell
may have replicas at a store that cell 0 lacks, and the directory may lack names.

## Options

| Option | Verdict |
|---|---|
| A common cut in all archives, for which cell 0 holds verdicts back | Not built. It stops while a cell is away, and does nothing for one lost cell |
| Settle each backup's prepared transactions from the others' verdicts | Not built. Verdicts are deleted within milliseconds, so this mends only a sliver of the skew. A dump sees no prepared transaction, and none was acknowledged |
| The home is always right | Not built. A lost home would undo acknowledged changes that its parts still have, and links from homes of different ages can close a cycle |
| A revision for each collection, and the higher wins | Not built. It adds a write to every change, and revisions of different collections do not order their links |
| **The cell that has come furthest is right** | Built |

One order of all cells is what rules out cycles. A cell that has a collection has all above it, so along any chain of links the
deciding cell gets no older. Around a cycle it would be the same cell, and one cell has none. Containers are mended first, so that
a stale link has gone before its opposite comes. The copying is `follow`'s, run from a part to its home.

An erased collection wins whatever its cell's age, since its files may be gone, and a cell's age is known only to 2 s.

## Closing, in place of stopping everything

A restored cell is swapped in *closed*: its connections refuse all but the restore, and the others take it for silent.
Nothing that has a part there can change while it is silent, so the mending needs no locks of its own, and other work goes on.
The mark names the cells that go back together. So a restore that dies between two swaps, and one that runs on several machines, are
the same state. Without that, the first cell of a restore to undo a mistake would get the mistake back from the others.

## The grid

Cell 0 takes the latest grid of any cell before the restore's own changes, such as revocations, are made on top. So it comes last.
Merging afterwards was rejected: a restore adds a suspended account for one that is newer than the backup, whose id another cell may use.
Cell 0 then skips 1,000 revisions. Each cell finds a gap, and copies the whole grid by its differences. That also serves a cell whose changes were trimmed.

A loaded backup names the servers of its own cluster. A trial restore that crossed would have written to the real one. So its `cells` are emptied first.

## What the tests found

`tests/cells/test_mending.py` takes one, two or three cells back to random steps of a random history, mends them and goes on.
Of the first 54 histories, one failed. A store had left a rule's expression, and the home had sent a walk to the part that then went back.
No shared row differed, so the file stayed locked outside its expression. A restored cell now walks all its spread rules again.

On real processes, a cluster of one cell could not even replay a backup of several, since its private server allowed no prepared transactions.

## Left

Refilling the directory reads every name of every cell. A mark of each cell's last id, kept in the directory, would bound that.
None of this was timed on a large catalogue.
A restored cell also stays closed while its spread rules are placed again, in one transaction each.

## What the fault test excuses

The first check excused any complaint whose text held a name that was written in the cell's last seconds: at any time, even of wrong bytes, and of other cells' files.
It also excused all earlier erasures and any 401 of an old token, and did not see whether the other cells worked on.

| Option | Verdict |
|---|---|
| A list of the promises that may be excused, still by the names in the text | Not built. A complaint quotes whole calls, so it names things that it does not rest on |
| Rewrite the record, so that the last seconds' writes have an unknown outcome | Not built. A write that survived would never be judged again, nor would its file's bytes |
| **A complaint names the facts that it denies** | Built. Each fact is in doubt for a stated time, and a complaint that names none cannot be excused |

`faults/test_lost_cell.py` has 8 made-up records that must be excused, and 32 that differ a little and must not.
Two excuses are new, and the manual now has both. A restore calls an erasure off as an undo does, so `rule.added` rightly comes twice. A lost cell 0 suspends all accounts, so other cells' erasures lapse.
