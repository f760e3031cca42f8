# When a store's disks are full before its slots

**Status:** in use.

## The problem
On [the model of a real grid](real-grid-model.md) at K = 1.5, small rules and deletions were late, and about 70% of copies counted as done. These are three short runs of 0.5 and three of the code before this page, in turn on a quiet 32-core VM.
They are `--real -k 1.5 --files 100000 --big 100000 --lifetime 80 --duration 90`.

| | 0.5 with its first fixes (afe60cde) | Before this page |
|---|---|---|
| Uploads in time | 0% | 70, 66, 70% |
| Deletions in time | 61 (a starved run), 60, 61% | 96, 96, 97% |
| Small rules in time | | 98% |
| Copies done, of those due | 72 to 79% | 70 to 74% |
| Bytes written for each placed | 3.0 | 2.5 to 2.7 |

## The roofline
The model's authors counted the busiest store's link, of which K = 1.5 uses three quarters. Its disks fill first, since it is an XRootD, which passes over a file several times.

| At that store | Passes | MB/s in one traced run | Of its disks' 36 |
|---|---|---|---|
| Uploads | Write, sync, sum | 2.5 | 7.5 |
| Rules' copies | Write, sum, and a sync for those that save an upload | 5.3 | about 13 |
| The big rule | Write, sum | 2.2 | 4.4 |
| Witnesses | Read, write, sum | 3.0 | 8.9 |
| Sending | Read | 2.4 | 2.4 |

So its disks had a standing queue, and all that read from them took three times as long. The fourth store is a StoRM, which runs 25 copies from one source at once. Its witnesses needed 23, and waited up to a minute.

## Wrong guesses
- **"Readings crowd copies out."** Most of the missing copies were made. A copy counts only if its rule turns OK, and a rule of 400 files has one that takes longer than the 80 s that rules lived. That condition can be judged only with the full lifetime.
- **"The link is full."** Copies into that store ran at four fifths of their speed. It was their checks that were slow, and copies out of it.

## What changed

| Change | Why |
|---|---|
| Of several locked witnesses, the one at the least busy store is read. If all are full, the file waits for the first that has room | It had been the one last read. A choice made at once would split a burst equally between a store with 25 streams and one with 200 |
| Readings wait in the order of when they would end | Half of the files have an eighth of the bytes |
| The readings' limit grows under 1.5 times their best pace, and falls over 2. It was 2 and 3 | They share their queue with the movers' copies at dCache, and their disks with everything |
| Bulk work and large flows fill fewer slots while a destination's checks are slow | The big rule had taken 15 copies a second while the disks were full, and the slots of small rules |
| Guard copies avoid a store with a quarter of its slots in use. It was half | The last change leaves a full store with free slots |
| A bulk lane gives way while its own copies are slow, if others use either end | On the tenfold grid it would fill the links of its two sources |
| A sync's five steps are sent together | [Two round trips, not six](synced-uploads.md#cost) |
| The check after settling asks dCache and EOS once, not twice | dCache allows 250 requests a second |

The first five were timed together, in one run each on five reserved cores. What each gains by itself was not measured.

| | Before | After |
|---|---|---|
| Small rules in time | 97.6% | 100% |
| Deletions in time | 97.1% | 99.4% |
| Uploads to dCache in time, but for large ones | 51% | 71% |
| Those to StoRM | 79% | 91% |
| The big rule adds | 13% | 11% |

## Pulled witnesses
That left the busiest store's disks at 100%, with the big rule at its floor. Of the small uploads to dCache whose saving copy went there, 63% were in time, against 96% elsewhere.
Only the witnesses could go elsewhere. While a store's readings are slow or wait, the store whose copy is to go now pulls the witness, and sums it. That is one pass over the full disks in place of three. It also gets round StoRM's 25 streams.

It costs those bytes on the wide area, so it is only an overflow, and never uses a link that an operator has restricted. That store has had the bytes already, so no data reaches a new site. A [reader](readers.md) gains the same with no traffic.

| What went wrong at first | Now |
|---|---|
| The copy's own task, at the doomed copy's store, outdates a reading that is stale by its end. So only files up to 1 GB were pulled, and only those that Kestrel had written. That moved a fifth of the bytes | A long pull is followed by a new look at the witness, as a reader's is. An imported witness needs a look at its marker |
| A hung store is always full, so its witnesses were pulled too, and held other stores' slots | A reading must have ended there lately |

The simulation had no file over `verify.read_directly`, so no witness was ever copied in it. Two seeds of five now have them, with two stores always full.

With [guards made while sealing](guards-while-sealing.md), uploads were 98.5% in time in a short run while a fifth was pulled, and 99.6% in [the whole run](../docs/performance/real-grid.md) afterwards. The two runs differ in shape, so that is no measure of the pulls alone.

## The tenfold grid's breaches
[An earlier run](readers.md) had 905, whose kind was not kept. K = 10 on eight cores, which starves the stand-ins, gave 2,032. All were look-ups that listed a replica with no URL, at three stores that had left pings unanswered for 3 s.
None came from the stores' logs or files, and `kestrel check` was clean. K = 2 and 4 on the same grid had no breach. That the 905 were the same remains an inference. K = 10 has not run on enough cores.

At K = 4, half of the late uploads lost most time between their saving copy's end and its check, at a busiest store whose disks were under half used. That is not traced.

## Runs that missed
- With `--mishaps`, rules of 80 s and no pulls, the big rule added 7%. Its store lost power twice in two minutes.
- The whole run at K = 1.5 had 97.8% of its look-ups in time. The slow ones came in bursts of a few seconds, and we infer the disk that it shared with other work. Two short runs had 99.5 and 99.7%, and one of middling length 94.6%.
- A last short run at K = 1.5 shared its cores with a whole test suite, and missed nearly everything. It had 673 look-ups with no URL, and 23 reports of a file that left a store while a rule wanted it there.
  In all 23, a witness had been pulled so that a failed copy could go, and neither path had been listed. Witnesses are now pulled only for listed copies.
- Seed 8138 of the simulation, with large files, broke its first invariant. A witness was read at 92 s, after the deletion was queued, and rotted at 104 s. The store of the other copy was busy until 124 s, and deleted it at 127 s.
  [The promises](../docs/promises.md#what-is-assumed) allow a large witness's reading three minutes, and the simulation's judge allowed 15 s. [The judge now tests that promise](bugs/judge-stricter-than-the-promise.md). Reading again after 15 s would cost a copy for each try at a store that refuses deletions.

## Faults of the model
- On the tenfold grid the stand-ins of StoRM and dCache still ran only 50 and 100 copies at once, though the model gives 1,000. The fourth store needs 73 at K = 10, so no design could have held. They now run 1,000.
- dCache counted the jobs' and the reader's requests against Kestrel's address, since all are on loopback. They now have their own. Its limit of 250 a second is unchanged. Both changes make the model easier.
- The stores' logs are gathered one after another while the cluster runs. So 2 of 19,004 deletions, from after the run's end, seemed to have no reading. Later copies of the logs had both. Such deletions are now left out.

## Weighed, and not built

| Option | Why not |
|---|---|
| A fixed small share for bulk work | It would cost four fifths of a large rule's speed at every store that has one other copy in flight |
| Time a destination by whole copies | They were only 1.25 times slower on full disks, and a slow source looks the same. Checks were 2.5 times slower |
| Limit an account's share, not a flow | Its small rules would wait behind its large one |
| A second guard copy whenever the rule's store is full | It would confirm those uploads elsewhere, for another copy and another witness each |
| Kestrel reads the witness itself when its store is full | One pass too, but 4 GB/s through our own machines |
