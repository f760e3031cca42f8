# Recalls finish whole datasets

**The problem.** Room was judged file by file. A model playing a user recalled six datasets of 50 MB to a disk of 75 MB with two drives. Two filled it side by side, with 8 and 7 files of 10, and were unchanged an hour later: no job could run, so none freed any room.

## Options

None of the others was built. They were weighed on paper.

| Option | Why not |
|---|---|
| Reserve in the evaluator, when locks are made | It does not know yet whether a file will come from tape, and a rule's locks would no longer protect what is there |
| Order the datasets in each mover's memory | Helpers and other cells' movers write to the same store, and a new mover would not know which had begun |
| Count reservations among a store's used bytes | Uploads would respect them too. But each file's arrival must then give back its share under `files.hold`, and the cells' allowances would cover bytes that no replica has |
| **A line for each store in cell 0, whose needs are read from the counters** | Chosen |

A row says only that a dataset wants room, and whether it has been granted. What it still needs is its content less what is present, so nothing can drift, and a lost row costs only order. Each copy still takes its own room, so no capacity rests on the line.

## Oldest first, but not for ever

A strict line lets one dataset that will never fit stop all recalls to the store. First fit starves large datasets. So a dataset holds up younger ones only while it has hope: it would fit if what was lately recalled went, and the line has moved within `transfer.relocate_after`.
The price: one that waits for room which in truth is never freed holds up the others for those 12 hours.

## A line holds up nothing while it stands still

Testers, who were models, found six ways in which a line stopped work for good. All came from waiting by default: for a place that the line would never give, for a grant that was never used, or for a cell that had nothing to say. Now waiting needs a reason.

| Question | Chosen | Weighed on paper, and why not |
|---|---|---|
| Which dataset does a file wait for? | Any of its own that is in the line. With none, it goes alone | Repeating the line's test of placements in the mover: two tests that must agree caused the bug |
| When is room taken back? | After `transfer.relocate_after` with no file gained, whatever the cause | When the tape is sick: it misses a file that a healthy tape never brings, and a short fault would cost the order |
| From when does that count? | From the line's last movement, if the dataset waited through it | From the grant: 100 datasets of a dead tape would hold the disk for 12 hours each |
| Does a stalled dataset still try? | Yes, if it fits beside what is reserved. Its first file reserves its room again | One at a time: a dead tape's dataset would hold up a healthy tape's |
| What of a silent cell? | Only rows that lacked files in it keep their figures | Going by the cells that answer: a moment's silence would take a half-recalled dataset's room |

The price: when a tape returns after a long outage, all its stalled datasets are asked for, until the first to gain a file reserves its room.

## What went wrong

- What was lately recalled was first summed from the rows' stored needs, which lag by one look. At the look in which a dataset became whole it counted as nothing, the next lost hope, and a younger one overtook it.
- Rules that were stated together entered the line 35 ms apart, the smallest first. A request now waits for the mover's other requests to that store, and 0.25 s for other movers'.

## `ArchiveMetadata`

The header is base64 of JSON, on the COPY. That is how [XRootD's issue 2283](https://github.com/xrootd/xrootd/issues/2283) and [dCache's change 8022](https://github.com/dCache/dcache/pull/8022) describe it, and the keys are those that CMS's Rucio plugin sends. It was not tried at a real library.
