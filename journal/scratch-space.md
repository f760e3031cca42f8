# Scratch space that empties

**Status: built.** `catalogue/erasure/scratch.py` schedules an ordinary erasure for each held copy in a marked scope or store.

## The problem

Workflows count on expiry to remove logs and intermediate files. Kestrel holds a last copy for good, so what `rucio upload --lifetime` wrote stayed and counted against its quota. A trial with the stock client showed that.

## Options

None was timed: they differ in what they risk.

| Option | Outcome |
|---|---|
| Let the reaper take last copies at a marked store | Dropped. It is a second way to end a file, with no undo |
| Note in each file's row since when it is held | Dropped. It costs every cluster bytes and writes, for a feature that is off by default |
| A table of notices, and an order once one is old enough | Dropped. Listing, undo, restores and other cells' outages would each need code for it |
| Queue the file when it becomes held | Not built. It would be prompt, but a new mark needs the walk anyway. Build it if the walk proves too slow |
| Walk the marked files, and give an order that begins later | **Chosen.** A lifetime is such an order already, so all that follows is the existing mechanism |

The order's cause is `held`, which ends no rule and waits for any. So a late or stale walk can only delay an erasure, or shorten the notice of a file that was saved and let go between two walks.
It is given in the owner's name, so it lapses if the file changes hands, and does not depend on the administrator who set the mark.

## What it costs

- Each walk reads every file of the marked scopes and stores, and rests for as long as it works. Each expirer walks, and one that restarts begins again.
- One row and one event for each file.
- An owner is told only where erasures are shown: the list, the feed and webhooks.
