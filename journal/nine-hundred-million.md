# 900 million files

**Status:** 900 million files were loaded and carried K = 100, but not by every condition. [The figures](figures/scale.md#900-million-files) are in the manual, and each run's output in [nine-hundred-million/](nine-hundred-million).

## The questions that one machine cannot answer
A file takes about 750 bytes with its directory entry, so 900 million take 670 GB. Our machine has 60 GB free, and its 32 cores were full with [five cells at K = 36](cells-under-load.md).

1. What breaks when cells are on separate machines? One cell and four, with small catalogues, are enough for that.
2. Does K = 100 meet every condition of the mix with 900 million files? With disks of 32 GiB that takes about 30 cells, and 6 for the directory.
3. How long is a cell away when its primary is killed at that load?
4. What K do 1, 4 and 16 cells of equal machines hold, and what limits each?

## The loader
Single runs of two million files on a very busy machine. CPU seconds for a million:

| | Python | The cell | The directory |
|---|---|---|---|
| Claims by `ask_directory`, and stores' bitmaps by their log | 25 | 26 | 22 |
| **Both written directly** | 13 | 21 | 5 |

That was enough, so we did not try building the indexes afterwards. Only 23 GiB of each disk were free, which made it 36 cells.

A comparison with an uploaded dataset, now a test, confirms the rows. The loader had left out `stated_rules`. It still writes no events, no MD5s and no digests of rules.
The archive's 900,000 datasets follow from their numbers, so no step of a run lists them.

**Two datasets shared a key,** and the load stopped at three quarters. We had reckoned with the files' keys, where the chance is 2%. But 10,000 numbered datasets are one family with 32 bits between them,
and were dealt to different cells, so one such pair was to be expected. A loaded dataset is now born where its key is, as a real one is. We deleted by hand the 1,000 claims that the failed try had left for its files.

## What broke
| What | Seen | Change | Its gain |
|---|---|---|---|
| [Many processes gave one dataset its parts](bugs/spreaders-give-up-in-turn.md) | Over 1,000 lock timeouts in a cell, in 14 s | They queue at a gate of their own | At most 22 in a cell in the last run, whose uploads all began and none ended |
| [Serials grew exponentially](bugs/serials-outbid-each-other.md) | 16 cells at K = 400 | Levelling stops at the highest | The wait left the samples |
| All cells shared 1,000 deletions in hand at a store | They wanted more at K = 60 | The number follows `max_inbound` | Not measured apart |
| A reading of quota asks every cell, in a process that serves look-ups | 40 a second in each cell | A registrar makes it | Not measured apart |
| The cell with standbys had no connection to spare for 96 API processes | 366 refusals | None. Later runs had `catalogue.spare_connections=300` | |

Our first mending of the spreading was half of one. It made the processes that wanted the same part wait for each other, but not those that wanted different parts.

## Look-ups
Four API machines were 72% busy, so we tried twelve, and expected them to be well under half busy. They were 47 to 59% busy, the median fell by a third, and the p99 did not fall.
A statement then read 1.03 names, so pooling added a hop and saved nothing. The bulk load also leaves all 36 cells taking births, where 12 would do, so batches of uploads had under three files.

We found late that the VMs wait for their hosts: 1 to 25% of the API machines' time in a sample of the five-minute run, and 49% of one's in the next. The report now says so.
One cell's p99 was 33 ms in one run and 97 in another with a sixth more load, on machines that were as busy. So these runs cannot show whether Kestrel would meet 50 ms on machines of its own.

## Reports of broken promises
| Run | Reports | Traced to |
|---|---|---|
| 4 cells, K = 180 | 9,308 look-ups | Each listed the replica at S0004 without a URL, and gave another's. That stand-in had stopped answering in time, and a store that is down is not offered |
| 16 cells, K = 300 | 12,159 look-ups | The same, for three stand-ins that the logs show as down. One died five times, out of open files |
| The same | 164 uploads "promised, and not there" | All at that store. Kestrel had sealed them by a PUT, which the judge did not count as a replica. Each was on the disk with the right MD5, and written at least 0.3 s before its promise. The judge is mended |

## Not understood
[Later runs](sixteen-cells.md#the-leads) explain the first of these, and part of the second.

- In the run at K = 300, uploads were sealed by copies and not by moves, which is much dearer. The verifier logged no failed trial, and we had given up the machines before we could read what the trials had concluded.
- The large runs began with up to half a minute of slow calls, perhaps as all processes connected to all cells. In the five-minute run, a rule or a repair that the load lost sight of then counts as unfinished for good. We did not check that all 5,476 unfinished copies were those or young ones.

## Mistakes
- **The last five-minute run was void.** We replaced the API machine that was starved, and forgot that it was `tokens.issuer`. No store could fetch the keys. We did not look until the run had ended, and had no means left for another. `kestrel deploy` had said nothing, and now refuses that.
- Sixteen cells were tried at K = 400 and 300, and never at a K that they might have held.
- We took a stall of the load for the VMs' first touches of memory. Touching it beforehand made no clear difference.

## The fifth run
The question was whether K = 100 holds once no upload waits for a part, a cell's connections follow the API processes, and only a pool's first connection asks about types. A failover had also never met the whole load.
These changes ran together, on other VMs and with eight API machines in place of twelve, so the gain of each is not known.

| Five minutes | The second run | The fifth |
|---|---|---|
| Look-ups: median, p99 | 23, 108 ms | 18, 68 ms |
| Uploads: median, p99 | 0.45, 1.65 s | 0.69, 1.33 s |
| The oldest unfinished copy | 347 s | 2.3 s |
| Failed calls | 691 | 168 |
| The big rule's copies a second | 2,632, with a window of 16 | 1,421, with one of 5 |

- The look-ups' p99 was 47 to 91 ms in every measured ten seconds, so no single stall makes it. The median VM lost 3% of its time to its host, and three of the directory's six lost 9 to 14%. We did not choose the VMs by that.
- **The start is no better.** Over 1% of uploads and rules never finished in each of the first five ten seconds, against the first two in the second run. It is not traced.
- All 168 failures were uploads that got `DataIdentifierNotFound`. The load reports a breach if their dataset had been acknowledged, and reported none.
- Why the uploads' median rose is not known.

## The runs' code
| Runs | Commit |
|---|---|
| `first-*` | `1d318582`, and some later commits for the last of each size |
| `1-cell-k60`, `4-cells-k150` | `e8f77074` |
| `1-cell-k80`, `4-cells-k180`, `900-million-1` and `-2` | `3a1ca39f` |
| `1-cell-k70`, `4-cells-k140` | `1d235ae1` |
| `16-cells-k400`, `900-million-3` | `e33dc983` |
| `16-cells-k300`, `900-million-4` | `29ae61f5` |
| `900-million-5` | `b8f0fc96` |
