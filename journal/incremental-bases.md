# Incremental bases, from the third node

**Status:** in use.

**The problem.** Each day's base read the whole catalogue at the primary, and nine were kept. At 500 GB that is half an hour a day, by extrapolation from 5 s for 1.5 GB.

| Option | Outcome |
|---|---|
| Each increment on the one before | Not built. It is the smallest, but one damaged link spoils all later ones, and a restore unpacks up to seven |
| **Each on the last full base** | Chosen. A restore unpacks two, and a damaged increment spoils no other |
| Finding equal blocks ourselves | Not built. It would still read everything |

In the test, an increment after some thousand changed rows takes 0.5 MB, beside a full base of 43 MB. It has not been timed at size.

## What it costs
- PostgreSQL's summariser reads all WAL once more on each node, if `backup.to` is set. Its CPU was not measured. WAL stays until it is summarised, which can be one checkpoint longer.
- A full base now carries several days. So one is taken after half of `backup.keep`, and the WAL from the one before stays: up to twelve days of it, where there were eight.
- The first reader of new rows sets hints in every page, and with checksums that is a change. One such increment in the test was 39 MB. The next base is then a full one.

## The third node
A standby's base begins at its last restart point, which may be minutes old, or of an earlier timeline. So the primary still makes a checkpoint, and the copy begins once the third node has replayed it.
A base that no other leads to comes from the primary, since nothing can be restored until it is there. So does any for which the third node is behind, fails or stops following.

A node that was cloned has no summaries from before. Then the primary is asked, and failing that the base is full.

## Maps of visible pages
We do not rely on the WAL naming each page of those maps that changes, so a combined base goes without them. PostgreSQL takes a missing map for one with no page visible.
