# The cells follow the grid

## The problem
Every cell needs the stores, settings, accounts and limits. Changing them under two-phase commit would let one dead cell stop every suspension
and every pause of deletion. So cell 0 commits and the others copy. What remained to choose was what they copy, and how time and order survive that.

## What is copied
| Option | Verdict |
|---|---|
| Compare whole tables | Reads 5,000 rows for each change at 4,000 accounts and 1,000 stores. Not built |
| Stamp each row with its revision, and copy the newer ones | Shows only the last state. A suspension that is lifted before a cell looks would let that cell's orders stand. Not built |
| Run the change's function in each cell | Ids, markers and refusals would differ. Not built |
| **Log each changed row, and repeat all in order** | A cell reads 10 or 11 rows for a change of one, at that size. Its own triggers see each step |

Neighbouring changes of one kind go in one statement: adding 4,000 accounts and 1,000 stores to three cells took 1.5 to 2.6 s, on a busy machine.
Five effects are in functions and not in triggers, so the follower repeats them: the locks of a new limit, a former token life, a subscription's
passed-over offers and walk, a drain's new pass, and forgetting a space report.

**A wrong guess:** that counting the follower's rows showed the cost. A change to one account still took 290 to 560 ms in three cells, because each revision made every
process read all 1,000 stores again. `this_cell` now says between which versions only the revision has changed, and the same change takes 17 to 42 ms.
A change to a store or a setting still has each process read them all, as with one cell.

## Where the design was left
- **Space reports are local.** A reported capacity is the free space plus the bytes that Kestrel has there. With a cell's own bytes, its room comes out right.
- **Former token lives are each cell's own,** since a cell signs with the old life until it has followed.
- **The high half alone does not order serials.** Each cell's trigger notes a right, and low halves differ, so an order from a quiet cell would lapse in a busy one.
  A right of the grid therefore has the low half 0. For a rule that is given away, a crossing levels its cells' sequences. That draws the missing numbers one by one,
  since `setval` could pass a concurrent draw backwards. Setting the sequence at each revision was rejected too: it is not undone with its transaction.
- **A new cell is listed last,** so that a join which dies holds up no change. Cell 0 lists itself first, which starts the log.
- **Cell 0's own tables** get `CHECK (false)` in the others when they join. A trigger would have cost one cell something for each dark file.

## What failed
An account that was added in another cell failed as a duplicate id, before it reached the guard. With `ON CONFLICT DO NOTHING` that would have been a false
"exists already". A joining cell now moves those sequences out of the way.
