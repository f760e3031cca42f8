# Answers from a complete reading

Several answers gave a sample, a part or a guess as a fact. They share a rule and no code: answer from a complete reading, or say that you could not.

## Replicas that a power cut took

A sample of the unsettled replicas [missed small losses](bugs/saved-upload-listed-where-it-was-lost.md).

| Option | Judged |
|---|---|
| List a copy only when it has settled | Each rule would wait ten minutes |
| Follow the history with a stored cursor | Not built. It unpacks every event, and needs a cursor for each settling time that survives restores and trimming |
| Queue a `check` with a later date | Not built. The scrubber would take the waiting tasks for a backlog, and stop |
| Queue a job of its own, in `files.hold` | Chosen. No way of listing a replica can forget it |

The task's row travels in the statement that the transaction sends anyhow, so a copy or an upload gains no statement. One row has up to 100 files of a store and a transaction.
Later the verifier makes one request for each file. For each batch of up to 1,000 files it claims, reads twice and writes twice.
Stores that sync or do not settle, tapes and registrations cost nothing. Throughput was not measured.

## Copies in the accounts

A mover gathered its copies in memory, and [a kill lost them](bugs/k37-accounts-miscount.md). Adding to the totals in the recording transaction would hold a destination's row of the day through each commit, for all its movers.
So that transaction appends one row to `traffic_batches`, whatever its number of copies, in the statement that it sends anyhow. Every 2 s any mover moves those rows into the totals.

A copy gains no statement and no request. A mover gains one unfenced read in 2 s, and a busy one runs three statements for each 100 batches, where it ran four in 2 s.
The mover no longer has to guess whether a commit whose answer was lost has counted. Failed attempts go in the same row.

## Totals over several cells

A container's totals could [count half of a crossing](bugs/k34-figures-of-cells-are-stale.md). Only the last option was built.

| Option | Judged |
|---|---|
| The change takes the gates of all containers above it | One stranded branch would stop their other datasets |
| The reader shares the gate of each dataset beneath | A wide container would overflow the table of locks |
| Read twice, and compare | A container that is being filled never gives the same figures twice |
| Changes share a gate on each container above, and a reader takes it alone | Readers of a popular container would take turns. And a link that is made later lies above a change that does not have its gate |
| Each side shares its own gate, and then passes the other's | Chosen |

A change shares `REGROUPING` on what it changed, and then waits until nobody has `TOTALLING` above that. A reader shares `TOTALLING` on what it reads, and starts again if anybody has `REGROUPING` beneath that.
Each takes its own first, so at least one sees the other. A change does that in every cell before any commits, and keeps its gate in each until that one has.

At first a reader only tried again, and [overlapping changes kept it out](bugs/busy-container-starves-its-readers.md). It cannot wait with `TOTALLING`, since a change that has `REGROUPING` may be waiting for that.
So from its second try it shares a third gate, `TURNSTILE`, which a change passes in all cells before it takes its own. The reader then gives the changes that are committing 0.15 s to end.

Changes that stay in one cell take none, so uploads cost no more. They are whole in any case, but of two in different cells a sum may have only the later.
