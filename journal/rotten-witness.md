# Reading the last other copy before a good one goes

**Status:** in use. The reaper reads a lone large witness itself, by one copy within its store. A store that sums afresh needs no such copy,
and a witness on tape is recalled. `deletion.earlier_reading`, of which this page tells, was removed in 0.4. Since 0.3 two large witnesses are no longer enough, and a reading counts for minutes only:
see `bugs/known-KL1-rotten-large-witnesses.md` and `bugs/known-KL1-stale-reading.md`.

## The problem
Stores answer a checksum query from a cache, so a file that rots with its size and mtime intact still
passes. A lone witness over `verify.read_directly` used to be trusted if it had been written or read within
`deletion.witness_freshness`, one day. That lost a file under default settings, in a trial of the commands by hand:
upload 90 MiB to Geneva, copy it to Mumbai, overwrite four bytes at Geneva and put the mtime back, remove the Mumbai rule.
A second later the good copy was deleted, "checked at GENEVA_DISK", and the next download found the file lost. A 5 kB file
in the same dataset was saved, because small witnesses are read. The test for this case had aged its witness first.

So before a good copy goes, its lone witness must have been read since the deletion was queued. For a bad or left-over copy a
day will still do, or deleting the scratch copy would ask for another reading. Files with two other copies or one on tape pay nothing.

## Why large files stopped at 1,000 deletions a second
The reaper asked the witness for a byte, found it unread, queued a probe and backed off. The verifier asked again, and made its
copy between two transactions for that one file. Each scratch copy had a date, and so a task, of its own. Meanwhile the reaper
came back and asked for the byte again. At last it deleted the spare copy, and then the scratch copy after one more check.

Now the reaper makes the copy, and its size and checksum are the witness's check. One commit notes the reading and dooms both
copies. Scratch paths are committed in batches, with their dates rounded so that they share tasks. If the copy fails or differs,
the file takes the old way, since only the verifier may condemn a replica. If it takes over 30 s, the reading is kept and the witness is asked again.

`python -m benchmarks.deletions --large --rate 300 --duration 4`, three rounds with the variants side by side, on a VM with twice
as much work as cores. The catalogue's share includes ending the rules. It leaves out the later look of the scratch copy's own task, which finds nothing.

| For each deletion | Through the verifier | By the reaper | With `earlier_reading` |
|---|---|---|---|
| Calls from Kestrel | 9.1 to 10.9 | 4: COPY, HEAD, two DELETEs | 2: GET, DELETE |
| Bytes written, and read, in files | 1.0 to 1.1 each | 1 each | 0, and one byte |
| Reaper and verifier, µs | 5,267, 4,600, 3,600 | 1,366, 1,233, 1,184 | 725, 666, 542 |
| Catalogue, µs | 4,192, 4,008, 3,200 | 850, 767, 758 | 717, 575, 492 |

## Can the bytes be spared?
Only a reading of the whole witness finds rot, and it says nothing of rot that comes later. So each option loses the file
if the witness rots, behind its checksum, in some stretch of time before the DELETE lands.

| Option | That stretch | Cost to the store | Outcome |
|---|---|---|---|
| A copy within the store since the deletion was queued | From that reading on: seconds, or up to a day if the deletion is put off | A file written and read | Chosen |
| Kestrel downloads it | The same | A file read and sent | Raise `verify.read_directly`. At 333 MB a file, one deletion a second is 2.7 Gbit/s |
| A verified copy counts as a reading of its source, and of itself | The same, if it ended after the deletion was queued | None | In use. It makes moves free, but seldom an expiry, and spares the scrubber some reading |
| A reading or writing up to W earlier counts | W longer | None, for files used within W | Built as `deletion.earlier_reading`, and off |
| Wait until the scrubber reads it anyway | As the first | None, but the spare copy's room for weeks | Not built: spare copies are to go promptly |
| Ask for a checksum of another kind | Unknown: that is cached too, and we cannot tell | A file read | Not built |
| Read a sample | Always, for most rot | Little | Not built |

With W, the risk is that of the same rule having ended W earlier, and a sole copy runs that risk every day afterwards. That is a fair
case for a W of an hour, and it would spare every copy in the benchmark's mix, whose rules last 30 s. We left it off for two reasons. It
brings back the loss in the trial above. And real rules last days, so a short W would help the benchmark and hardly anyone else.
The copy is not all waste, as the scrubber then passes that replica over.

## A witness on tape
Until 0.4 a tape's checksum, which is a database entry, let the last good copy go. Worse, listing a tape copy counted as reading it, so a move to tape never read what the tape had.

| Option | Outcome |
|---|---|
| Believe two tapes | Two cached checksums had already failed on disk |
| Read each tape copy once, after it is archived | Finds a bad write, and no later rot |
| Let a reading of the last day count | That is `earlier_reading` again |
| Recall and read before each deletion that has no witness on disk | Chosen. It had been tried, and undone for a stall |

The stall was a deadlock. The mover pinned files in the buffer while their cache made room, and room needed recalls into that buffer. We had taken it for a cost of the recalls.
Now nothing is recalled for a cache until the room is there, so every pin is on its way out. A deletion that waits for a recall counts as room to come, or the cache would empty itself meanwhile.
The case that stalled (40 files cached, 40 more wanted, a buffer for 10) is now a test.

The price is a recall for each such deletion, and its bytes through a reaper: a copy within a tape store would be archived. A cache that is filled from tape and evicts to it doubles the tape's reading.
`fresh_sums` at a tape store buys that back on the site's word. A failed write still goes on a tape's checksum, since it never had good bytes on record.

### What no fix can reach
1. **A witness can die after its check.** The check and the DELETE are two requests to two systems that share no transaction. Take any run that deletes, and the same run in which the witness
   dies just after its last answer. Kestrel sees the same in both, so it deletes in both. Only never deleting avoids that.
2. **A file that is in the buffer is served from there.** The tape API has stage, release and archiveinfo. None names the medium to read from, and a release ends only our own pin, so a site may keep the buffered copy for ever.
   Take two such stores that differ only in the bytes on tape. They answer every request alike. A deletion that waited for the difference would never happen at the sound one.

## Slots for copies within a store
This was until 0.5. Readings now have [a limit of their own](reading-limit.md).
Movers, verifiers and reapers each kept to a store's limits, and together passed them. Lending the movers' slots on demand needs every mover to confirm that its long copies have ended, since all of them share a source's.
So the movers leave a fixed tenth, and verifiers and reapers borrow that from the catalogue, twice a second while they want any. A slot for each copy would have cost two more transactions for each.
The price is a tenth of the movers' slots, and 20 such copies at once by default where a reaper had 100. A store that sums afresh gives up none. Nor does one with a limit under 10, whose files Kestrel reads itself.
With the benchmark above, one run each on a busy VM, a deletion cost the reaper 1,608 µs before and 1,650 after, and the catalogue 1,025 and 1,150. Both kept up with 300 a second. Higher rates, and the movers' loss on long links, were not measured.

## What would reopen it
A tape API that can verify a file where it lies.
