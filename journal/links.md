# One crossing, one recall, and ways round

## The problem
An operator's trial of 0.3, by a model, found that two destinations behind a thin link both crossed it (40 crossings for 20 files), that tape was read for each
(71 copies out for 40 files), and that a cut between two healthy stores held a rule for good. Each destination has its own mover, and none knew of the others.
After the loss of a store, files with one copy left took 50 s where 10 would do, and repairs got 1.0 to 1.2 times a rival's share instead of 4.

## Repairs
There were three causes. A copy was a repair only at the store that had lost the replica. The rule that leaves slots for newcomers ignored the class's weight, so that
any two classes settled at 8 slots each of 18. And a full link divides its rate by the copies in flight, which each lane's window set by itself.
Files with one copy left are no fourth class: a weight gives them a share, and they should go first. So other repairs at their stores are held to one slot a link.

## Who crosses
| Option | Verdict |
|---|---|
| The evaluator plans a tree, and queues only its root | Not built. Rules of different accounts come at different times, and a plan must be mended at every fault |
| A fixed leader for each file | Not built. A small rule would wait behind the leader's backlog, without bound |
| Whoever begins first; the others see its open attempt under the file's hold | Chosen. It adds no statement, and only ever waits for work that is under way |

A recall has no attempt until its file is staged, so it needs a record of its own, `recalls`. That also gives the metrics, and shows who waits at a buffer.

With no stated cost, a thin link and a slow peer look alike until one's own copy has been timed. The first version let all waiting copies go once any copy on their link
had ended lately. That gave 40 crossings for 40 files in one run and 45 in another. Counting only a copy that began after the wait was not enough either: on three cells it gave 60 to 66.
The timeline showed why. The peer's copies queued at the peer, so one that went ahead passed them all, though the link was full. What tells a slow peer from a busy one is whether files keep coming from it.

`python -m benchmarks.transfers continents`, as multiples of the least possible. Single runs on a busy machine:

| Version | Bytes on thin links | Recalls | Median and worst rule |
|---|---|---|---|
| 314d8600 | 1.77 | 1.45 | 6.1 s, 26 s |
| Continents known | 1.05 | 1.00 | 3.6 s, 19 s |
| `--unnamed`, an unmeasured link counting as the quickest | 1.47 | 1.00 | 6.8 s, 28 s |
| `--unnamed`, and only until it has one copy in flight | 1.30, then 1.46 | 1.00 | 6.8 s, 31 s |
| `--unnamed`, nor once the store has met a thin link | 1.43 | 1.02 | 8.2 s, 30 s |
| `--unnamed`, and a new holder no longer beats one that is known to be near | 1.30 | 1.00 | 6.5 s, 26 s |

The last three differ by no more than two runs of one do. That is a cold start, with some twenty files for each link: with five times the traffic it is 1.09.
`busiest --files 15000`, in three alternating pairs: the mover used 544, 547 and 482 µs a copy before these mechanisms, and 476, 518 and 463 with them. That is within the noise.

## A second grid
In an independent test, a model drew up `continents --lopsided`. With seed 1 it gave 1.33 times the least bytes and 2.49 times the least recalls. Of 404 needless crossings:

| Crossings | Cause | Outcome |
|---|---|---|
| About 260 | A tape store gave a nearby disk only 5 s to begin, and then fetched what lay further back in that disk's queue | It now waits while files keep coming from that disk. Waiting out the whole patience was rejected: a full disk would keep data off tape for hours |
| 108 | Two tape stores alone wanted a file in their continent | They now share a stop, which is made to save cost |
| About 35 | Mostly a far store that asked first, so that the file crossed back | It now waits a second before it recalls |

Only 286 copies left tape for 686 readings. A tape destination now waits a second before it recalls, so that a disk's rule from the same burst is seen.
With that and the first row's change, recalls were 1.00. Bytes, in single runs on a very busy machine:

| Version | Seed 1 | Seed 2 | Seed 3, on three cells |
|---|---|---|---|
| Those two changes | 1.25 | 1.08 | 1.23 |
| A stop for tape stores | 1.22, then 1.25 | 1.07 | |
| And a second's wait for copies to and from distant tapes | 1.02 | 1.01 | 1.10 |

The stop alone gained next to nothing: the first tape's copies had begun in the 80 ms before the second rule was stated.
The median rule took 12 to 14 s in the last row's first two runs, and 5 to 7 s in the row before. The load was higher too, so how much the waits cost is not known.

The cold start stays at 1.26. Eight of those points are files that crossed back to their tape's continent. Twenty crossed to a store whose neighbour had them first, nearly always one that it had already copied from.
The likely cause is that an idle thin link is as quick for one small file as a near one, and gets a burst before it proves slow. A simulation with no tape and no noise gave 1.07 to 1.13.

## Caps
A pull cannot be throttled from outside, and a limit on copies in flight is no rate. So starts are paced, by one row for each cap that is changed in the transaction
which commits the paths. With several cells, each mover has a row of its own, and a share of the rate as it has of slots. Links with no cap pay nothing for it. The terms are one setting, and so reach cells and backups as all settings do.

## Going round
At first a stop had no lock, since that would count in the rule's progress and quota. The reaper only refused to delete what an unfinished copy needed as its source.
That held only while the link was on record as cut, and each refusal lengthened the reaper's back-off, so the copy could go early or linger.
It now gets a leaving lock as its copy begins, on no account, which no counter, planner or undo takes for the rule's own. The next stop is still worked out from where the file is.
A destination that fails from everywhere would draw the file to every store in turn, so the search ends after four stops.

## Tape
Cancelling only what a slow destination still awaits would not help: what it has staged fills the buffer for as long as all those copies take. So it gives back an eighth, which are recalled again. In the longer `--unnamed` run, giving back half cost 1.13 recalls a file and 1.02 mounts a dataset, and an eighth 1.05 and 1.24.
That is done only while others wait and the drives bring nothing, and only if files lie in the buffer for longer than a recall takes to begin.
That time is learnt by steps. Taken from one request, it included the wait for the buffer itself, and on three cells, each waiting for the last, others were held up for over two minutes.

## Whole datasets
Twenty equal rules of one account advanced side by side, so none was done half-way. A cache that needed a tenth of its room left all twenty of its datasets incomplete.

| Order among equal rules | Verdict |
|---|---|
| Oldest first | Not built. A new small rule waits for the whole backlog |
| Least left first | Not built. Large rules starve, and each cell sees other sizes, so the cells would favour different rules |
| In the order in which equal shares would finish them | Not built. None starves, but it too goes by each cell's sizes |
| Two turns for the oldest, one for the smallest | Chosen. On a simulated link at least 9 of 20 are done half-way |

Rules far back in the line get no turns, and a mover read a rule's terms again only after a turn. It now also reads 500 waiting rules a second.

Eviction keeps no record of its own. A dataset's last use is the newest among its cached replicas, which also covers a rule's end and use as a source.
Only as much goes as is needed: a petabyte should not leave for one file. The file that led to a dataset goes last, so that the next eviction finds the rest.

Listing a folder and then deleting it leaves a gap in which a copy can arrive, and a rename first would take that file along too. So only the store's own refusal is safe, and only XRootD
is known to refuse: the conformance test forces that race on a real server. The folders are noted with the writes that record the deletion, and only for tape.

The scheduler alone, on 3,000 small simulated rules in three alternating pairs, took 36, 38 and 56 µs a copy before these changes, and 33, 55 and 38 with them. That is within the noise.
