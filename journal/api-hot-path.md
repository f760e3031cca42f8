# What a look-up may cost

**Status:** merging, remembered tokens and our own server are in use. The pace of batches has since been replaced. The last section is the newest.

At K = 100 the API takes 10,000 look-ups, 4,600 upload calls and 100 rules a second, and 99% of look-ups must be answered
within 50 ms. Every answer must also be fenced, and a fence is a commit.

All figures are from `python -m benchmarks.api`, one API process, on a shared 32-core AMD EPYC VM. Other work kept the
load average between 16 and 68, and the same code varied by a factor of two between runs. Only differences larger than
that mean much. The options are in `api-hot-path/`; run one with `--variant FILE`.

## One statement for many calls

| At 1,250 look-ups a second, load average 50 to 68 | API CPU | Catalogue CPU | Median |
|---|---|---|---|
| As shipped, first and last run of the series | 214, 404 µs | 58, 144 µs | 243, 17 ms |
| `unmerged.py`: a statement and a fence for each call | 780 µs | 892 µs | 3.5 s: it fell behind |
| `tokens_not_remembered.py` | 468 µs | 206 µs | 15 ms |
| `always_signed.py`: two signatures a call | 578 µs | 128 µs | 17 ms |

Merging is the one large gain. Remembering tokens saves less than we expected, since their checks merge as well. We kept
it because it takes a second fenced read out of every call's delay. Its price is that a revocation waits for a poll.
We first trusted the memory however old the last poll was, and left polls unfenced. [The fault test](fault-testing.md) then saw tokens
accepted 2 to 9 s after their revocation, just after a pause or an outage. Now a call waits for a fenced poll unless one began in the last
0.75 s. A process without calls does not poll, or an idle cluster would write WAL for it, so a lone call pays for one more read.
Signing only on request changes Rucio's behaviour little: its client downloads through metalink, which is signed.

## How long to wait for company

A fixed pace cannot suit both a busy server and a script that asks one thing at a time.

| Load average about 22 | Catalogue CPU at 1,250 a second | One client | 32 clients |
|---|---|---|---|
| Every 4 ms | 317 µs | 237 a second | 2,845 a second |
| Every 15 ms | 213 µs | 66 | 2,033 |
| Every 15 ms, or after a lull of five usual gaps | 208 µs | 340 | 3,162 |

The lull wins on each column, so it is used, with a pace of 10 ms to leave more of the 50 ms. A first attempt skipped the
pace only after a batch of one. That served a lone client as well (371 a second), but would have held 32 clients to the pace.
Its weakness is bursts: finishes arrive together after each batch of starts, so they see lulls. In the mix at K = 8 with a
50 ms pace there were 34 batches of finishes a second, against 21 of starts.

A wrong guess: we blamed the API's CPU at low rates on the number of batches. With a quarter of the batches it did not
fall (520 against 528 µs). Some was TLS handshakes inside the measured window, which the benchmark now leaves out, and a
profile showed no hot spot in the rest.

## First sight of a token

In the mix at K = 8, 41 batches a second were for tokens that the process had not seen: 4,000 accounts with Zipf traffic
have a long tail. Each such call made two fenced reads in a row. A good token is now read with no pace and no fence, as the
call's own work is fenced; only a refusal is read again with one. The share of look-ups within 50 ms went from 88.3% to
99.75%, but other work on the machine fell from 23 cores to 13 between those runs, so that overstates the gain.

## aiohttp, or a server of our own

With canned answers and no catalogue, at 3,000 calls a second and a load average of 16:

| | CPU a call, two runs |
|---|---|
| `canned_aiohttp.py` | 180, 184 µs |
| `canned_httptools.py`, the stand-ins' server | 125, 116 µs |
| The real look-up on aiohttp | 273, 281 µs |

So two thirds of a look-up is HTTP, TLS and system calls. Our own server would save about 60 µs a call, which
extrapolates to 0.9 cores at K = 100. At first we kept aiohttp, since this is the one port that faces the network, and its handling of
malformed requests is far better tried. We meant to reopen this if the API's cores were what ended K.

They were: 7.3 of the 29 cores used at K = 100. A profile by CPU-time signals put 38% of an API process in aiohttp, with
the TLS and system calls beneath it. (py-spy had misled us. It counts a thread that is waiting for a core, and so blamed
asyncpg, whose every send wakes a backend that takes the core.) The API now runs on the stand-ins' server, `net/server.py`.
Two clusters side by side at K = 25 used 1.88 and 1.69 cores for the API, with aiofastnet under the second. That is less than
the fifth that we expected.

The price is ours to pay: llhttp still does the parsing, but limits on heads, pipelining and stalled bodies, HTTP/1.0, and a
graceful stop are now our code, with tests of their own. One near miss: the first version gave a reader 60 s to take each
piece of an answer, which would have cut off every download that pauses its listing for a large file.

## The fence in the look-up's own statement

A batch of look-ups took two round trips: the query, and then the fence with the check of the grid's version, which was
parsed and planned each time. Now the query is wrapped so that it gives rows only if the fence was written and the version
is right. An answer with no rows cannot tell which failed, so it takes the second trip as before. At K = 40 this had been
490 of 6,600 statements a second, and twice that counting the version check.

## Why a request costs ten times what it does in a loop

`transports.py` serves one hot connection pool in 26 to 30 µs a request. In the mix a stand-in needs about 250 µs, and its
profile is flat. Some of that is real work, on files and signatures. We think that most of the rest is cold caches: 60
processes and their backends take turns, and each handles about one request a turn. The VM has no hardware counters, so
this is inferred. We tried what should help if it is true.

| Tried | Result | Kept |
|---|---|---|
| Fewer, busier API processes: 2 for 4 at K = 25 | API 2.02 to 1.52 cores, catalogue 1.63 to 1.28. The other side of that run was under `SCHED_BATCH` | Yes: 8 for 13 at K = 100 |
| aiofastnet's TLS transports | Server 26 to 19 and 30 to 25 µs in the loop, client unchanged. In the mix 7.36 against 7.30 cores, which is noise. It also writes a temporary file for each handshake as a client | No |
| Sleeping between polls, so that requests gather (`naps.patch`), 1 to 2 ms | No gain: a process gets about one request in that time | No |
| The same with 25 ms in the stand-ins and 2 ms in the API, at K = 100 | Stand-ins 6.8 to 6.2 cores, API 5.6 to 5.5. Two runs with other lengths were spoilt by the VM's host | No: a tenth of a part that is not the product |
| `SCHED_BATCH` for everything | No gain | No |
| `SCHED_IDLE` for stand-ins and reapers | Look-ups no better, and small rules' median from 0.5 to 1.5 s | No |
| Huge pages for Python's heap, by glibc's tunable | The launcher aborted with a corrupt heap; Python's debugging allocator found no fault of ours | No |

## Long listings

Pages are short reads by key, so a 3-million-file listing peaked at 90 MiB and holds back no vacuum. A file in several
datasets of a container is remembered only until its last one. We rejected listing a file under its lowest dataset, which
needs no memory, because a file attached to a dataset already passed would be missed.

At first a page of 2,000 files was rendered in one go, and look-ups beside a listing took 79 ms at the median. Pages of
1,000, rendered 100 at a time, brought that to 36 ms, and with cheaper objects took the listing from 28,000 to 51,000
files a second. What is left is spread evenly over Python's work for each replica.

## Memory after a churn of connections

The overload test found the API growing by about 5 MB for each flood of 200 connections: 72, 79, 85, 87, 91, 97 MB. We blamed
closed connections in reference cycles, waiting for a collector that seldom runs. Breaking the cycles changed nothing, and nor did
a fixed `MALLOC_MMAP_THRESHOLD_`. There was then no garbage and the count of objects was flat, so the memory was free but resident.
Calling `malloc_trim` after every 100 closed connections gave 72, 73, 73, 73, 73, 73.

## The same benchmark at other loads

[The manual's figures](figures/api.md) are of `f2ddf53` at a load of 27 to 32. On the idle VM an earlier commit took 103 + 55 µs a
look-up (API + catalogue) at 2,500 a second, and listed 446,000 files a second, or 164,000 with their replicas. Run one after the other at a load
of 45, `abf30d4` took 281 + 87 µs a look-up, and `f2ddf53` 233 + 73 µs.

## Fewer layers for each call

K = 300 is 44,000 calls a second. On ten cores that leaves 225 µs each, transactions included. The floor outside transactions, on an idle machine, is
about 55 µs: 37 for HTTP and TLS, and for the upload in every 6.4 calls a signature of 35 and a `HEAD` of 44, with some 6 for JSON.

The machine was shared, and the same code took from 120 to 590 µs a call in the mix, depending on the minute and on how often its process slept. So
`api-hot-path/saturated.py` keeps several API processes busy on one core at once. Copies of the same code then agree within 3% on look-ups, and 5% on uploads. Figures include the
transactions, at a load of 33 to 47.

| µs a call, in two runs | Look-up | An upload's call |
|---|---|---|
| `0c053eb` | 201, 264 | 432, 586 |
| With the [gate](one-gate.md) and the new batcher | 204, 261 | not valid, 598 |
| With the changes below | **177, 229** | **348**, not valid |
| Canned answers (`canned_look_ups.py`), which is the floor | 74, 88 | |

A run is not valid if the starved process took its store for silent, and skipped checks. In a third run the last step went from 190 to 181, and from 421 to 382.
So it gains **5 to 13% of a look-up and 9 to 20% of an upload**, and a look-up still costs 2.5 times the floor. The aim of coming near the floor was missed.

The changes were measured together, since each is under the noise. The shares are rough estimates from profiles.

| Change | About |
|---|---|
| A call with a known token and a small body passes no coroutine before its handler | 2% |
| A check at a store has one task and one future. One timer sweeps all checks, where each had two and `asyncio.wait` | 2% |
| The readers' view of the stores is kept with the grid, and the clock is read only for a store with a downtime | 2% |
| The head of an answer is formatted once a second; one file is not gathered; fewer frames for each header | 4% |

| Tried or weighed | Result |
|---|---|
| Sending a turn's answers together, so that the kernel does not empty the caches between handlers (`outbox.patch`) | Dead end: 170 to 176 µs against 172 to 177 |
| No TLS session tickets | Kept. A handshake fell from 413 to 355 µs, or from 3,291 to 3,151 with OpenSSL 3.0. We had expected a third |
| Starting the handler within the read, with no task to wake | Not built. The wake-up is about 3% of a call, and Python 3.11 has no eager tasks |
| A path for look-ups with no task at all | Not built. Its prototype gained 6 to 14%, but repeats the gate and the route |

What is left of a look-up is flat: a third is system calls and TLS, an eighth the parser's callbacks, an eighth the transaction, and no other line has 3%.
The largest lever is still to run few, busy processes: in the mix a call took 174 µs outside transactions at 2,600 a second, 332 at 1,600 and 590 at 630, in separate runs.
