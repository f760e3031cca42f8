# Only a sync or a settled reading saves a file

## The problem
Nine bugs of version 0.4 took weak evidence for strong: two unsynced copies for a saved file, a cached checksum for a reading, the time of a record for the time
of a reading, and "never listed" for "never good". Each caller judged that for itself.

## Confirming an upload
| Option | Time to confirm | Outcome |
|---|---|---|
| Two sites, as in 0.4 | One copy | [Two power cuts lose it](bugs/k01-two-power-cuts-lose-upload.md). Kept as `upload.trust_two_sites`, which is off |
| Always wait for the settling | 10 minutes | Safe, and needlessly slow wherever one store syncs |
| A guard copy at a store that syncs, and else wait | One copy, or 10 minutes | Chosen |

Where no store syncs, a guard copy is still made at another site, though it confirms nothing. Rucio's client may stop waiting and exit with 0, and its file then outlasts one cut as before.
A store's trial only says where to send the guard. The copy counts as synced only if its own check says so.

## What counts as a reading
`transitions.had_settled` is the one test, and `note_reading` the one writer of a listed replica's `read_at`. An observation says when its look began.

- A listing is no reading, on any medium. That replaces the exception for tape, and holds for the rows of 0.4 with no migration.
- Dating each reading by its start looked simplest. But a witness must have been read within three minutes, so a file that takes longer to read could never bear witness.
  A reading that began after the settling is therefore dated by its record, and at most a minute and a second a megabyte after its start.
- A separate field for the time of writing would have changed the 37 packed bytes of every replica. It proved needless: `read_at` is that time exactly while a replica is not listed.
- A copy that is given up keeps the time at which it passed its check. A client's path counts as good unless its record says otherwise.
- Counting every leftover as good was not taken. The copy that is made to read a witness is a leftover too, and its deletion would ask for the next reading.
  A write that never passed its check goes on a settled reading of the last day, or on a tape's checksum.

## What it costs
- With no store that syncs, each new file waits for the settling. Rucio's client waits for one file at a time.
- A guard copy at a store with the checksum program is summed twice.
- A move of a file over `verify.read_directly` reads its new copy also at a store with no settling.
- At a tape store that seals by a copy, the client's path goes only once the tape copy has been read.
- A report of a tape replica, or a failed copy from it, costs a recall.
