# Sixteen cells

**Status:** they no longer collapse at K = 300, but no run met every condition. K = 200 missed only the look-ups'. Each run's output is in [sixteen-cells/](sixteen-cells).

## The question that one machine cannot answer
Sixteen cells with small catalogues [collapsed at K = 300 and 400](nine-hundred-million.md), and nothing lower was tried. Since then two causes were mended, and the handling of overload has changed.
What K do 16 cells hold now, and what limits it? Our 32 cores are full with five cells at K = 36.

## The runs
They are single runs of 60 s without `kestrel check`, on one catalogue that grew from 18 to 24 million files. There were 46 VMs of 8 cores: 19 for the catalogue, 16 for the API, 7 for stores and 4 for the load.

| K | Commit | Uploads within 2 s | Look-ups: median, p99 | Failed calls | Copies a second: the mix's + the big rule's | Time lost to hosts: median VM, worst |
|---|---|---|---|---|---|---|
| 200 | Before both changes below | 99.5% | 21, 73 ms | 0 | 5,766 + 3,153 | 6%, 23% |
| 300 | The same | 95.4% | 22, 84 ms | 5,955 | 8,988 + 0 | 3%, 35% |
| 300 | "Let only one process take over from a spreader that gives up" | 97.2% | 25, 99 ms | 2 | 9,103 + 2,441 | 4%, 29% |

In the second run the big rule made no copies, and its progress could not be read. We suppose that its one call failed in the slow start, and did not check.

## What limits uploads
No machine was over 70% busy. At K = 200, every wait of over a second for an advisory lock was at `Gate.SPREADING`.

One dataset, which can gain only 15 parts, had its gate taken over 40 times in 6 s, for about 70 ms each. Processes that miss the same part wait for the first of them, by sharing its lock.
When that one gave up, they all went on to the dataset's gate. They still shared the lock there, so newcomers did not wait either. Now one of them takes over, under a new key.

| At K = 300, in the whole run | Before | After |
|---|---|---|
| Turns at the dataset's gate after a wait of over a second, and the longest wait | 405, 8.0 s | 80, 3.5 s |
| Such waits for another process's part | 581, 7.4 s | 1,419, 3.7 s |

Parts are still given one at a time, but [uploads no longer wait for them](slow-starts.md). That page also follows up the open leads below.

## The leads
| Lead | Found | State |
|---|---|---|
| At K = 300, no store had sealed by a move | That catalogue was founded from a folder that had been deployed twice. The second `kestrel deploy` left out the stand-ins' kind, and a store of no kind seals by a copy | Mended, with a test. We could not read that catalogue to confirm it |
| A cell ran out of connections | By default these cells would allow 417, and turn visitors away from 375. Cell 1 had 332 before the load and 577 in its tenth second, and cells had 330 to 500 in the measured time. `MOST_VISITORS` is 200 however many API processes there are, and here were 128 | Open. With 500 spare, none was refused. A crowded cell's visitors let go sooner, but the default was not run |
| Large runs begin with slow calls | At K = 300, the first 10 s opened 820 sessions in cell 0 and 670 in cell 1. The next 20 s opened 350 and 410, and a calm 20 s under 50. The first datasets queue for their parts meanwhile. Look-ups were slowest in the third ten seconds of all three runs, when the mix's hung store is found to be down | Open. The three were not told apart, and the new spreading did not end it |
| "The cluster is busy" | One refusal in the three measured minutes. Calls before those are not listed | |
| The listener holds idle processes to 50 handshakes a second | No run stalled so. In the second, one API machine accepted up to 420 connections a second, and next to none after the first 12 s | Not seen, and not provoked |
| The look-ups' tail | The p99 was 55 to 112 ms in every measured ten seconds. On average 2 to 4 sessions of a directory cell waited for `WALWrite`, in `ask_directory` with its fence | Open. Its share, and the hosts', are not known |
| Failed uploads in the second run | 3,645 got `Conflict`, and 1,401 `DataIdentifierNotFound`. Two got the latter in the third | Not traced. Late uploads may have met a closed dataset, and early ones a dataset whose making was late |
