# A source that fails counts against its link, if it blocks a way round

**Status: built.**

## The problem

Files go round only when no source has a working link. A source that [answers and serves nothing](bugs/failing-source-blocks-the-way-round.md) still had one, so a sound copy behind a cut link was never used.
The mover, its reviews, the stops and the explanations each ask whether a store is cut off, in different processes. They must all give one answer, also while the source recovers.

## The options

| Option | Outcome |
|---|---|
| Leave out the sources that are marked sick | Tried. A tape whose recalls fail is never marked, and a disk only after ten files have failed |
| Leave out the sources that have failed this task | Not built. Only one mover's memory has that, and the task at the stop is another |
| Count every failure of a source against its link | Rejected. With no other copy, each file would try every stop in vain |
| Count it only where another source's link is cut | **Chosen** |

A link's breaker is in the catalogue, so all processes agree. It already has trials, a reset and a place in the status. So nothing that plans a way round had to change.
The failures are counted when a task is settled, which is the one place that sees both copies and recalls.

## What it costs

The breaker is the link's, not the file's. Until a trial succeeds, after 15 s at first, other files from that source to that store go round too.

A tape that accepts a recall and never ends it has not failed. Files wait for it until `transfer.relocate_after`. Then the status names it, and [they go round](bugs/jammed-tape-blocks-the-way-round.md).
