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
The mover no longer has to guess whether a commit whose answer was lost has counted.
