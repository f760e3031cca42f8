# What a look-up may cost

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
extrapolates to 0.9 cores at K = 100. We kept aiohttp: this is the one port that faces the network, and its handling of
malformed requests is far better tried. Reopen this if the API's cores are what ends K.

## Long listings

Pages are short reads by key, so a 3-million-file listing peaked at 90 MiB and holds back no vacuum. A file in several
datasets of a container is remembered only until its last one. We rejected listing a file under its lowest dataset, which
needs no memory, because a file attached to a dataset already passed would be missed.

At first a page of 2,000 files was rendered in one go, and look-ups beside a listing took 79 ms at the median. Pages of
1,000, rendered 100 at a time, brought that to 36 ms, and with cheaper objects took the listing from 28,000 to 51,000
files a second. What is left is spread evenly over Python's work for each replica.
