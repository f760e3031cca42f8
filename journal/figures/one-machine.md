# Version 0.4 on one machine

**Status:** a record of version 0.4. [The manual](../../docs/performance.md) has the present figures.

K is the multiple of [a large experiment's daily mix](../../docs/performance/mix.md) that a cluster sustains. It counts if every condition holds for five minutes.

All on this page is of version 0.4, unless marked. The machine is an otherwise idle 32-core AMD EPYC VM with 128 GiB and Python 3.11.7.
The stores and the load share its cores, and the stores' files are in memory. `kestrel up` sizes itself. The stand-ins do not sync or settle, and each allows 1,000 copies in flight.
Each figure is one run. [The journal](../five-minutes.md) has every run with its commit, and version 0.3 beside it.

[Timed in turn with 0.4](../timing-0.5.md), an early form of 0.5 cost no more in the mix at K = 30. [A later timing](../testing-after-0.4.md#runs-after-f4cd15c2), on a starved host, does not rule out a tenth more CPU. An upload is as quick where a store that syncs is in reach, and otherwise waits for its store's settling.

## K on one machine

These figures are for tiny files at quick stores. [With real sizes and default settings](../../docs/performance/real-grid.md), the stores are full at about K = 1.5.

**K = 115 holds, and K = 75 for large files,** with one cell and 4 million files. The goals of 250 and 150 are missed, as is that of 25 ms for the look-ups' p99 at K = 100.

```sh
make bench ARGS="-k 100 --cores 32 --stores-folder /dev/shm"
make bench ARGS="-k 75 --large --cores 32 --stores-folder /dev/shm"
```

| Five minutes | Limit | K = 100 | K = 115 | K = 75, large files |
|---|---|---|---|---|
| Look-ups: median, p99, ms | 50 | 15, 44 | 15, 38 | 13, 25 |
| Small rules OK: median, p99, s | 5 | 1.6, 2.6 | 1.6, 2.9 | 1.4, 2.2 |
| Uploads available: median, p99, s | 2 | 0.96, 1.5 | 0.99, 1.6 | 0.82, 1.3 |
| Failed calls | 0.1% | 0 of 5.0 million | 0.03%, most refused as busy | 0 of 3.7 million |
| Breaches, at the stores and by `kestrel check` | 0 | 0 | 0 | 0 |
| The mix's copies a second, and as many deletions | | 3,000 | 3,430 | 2,280 |
| The big rule's copies a second | A tenth more | 1,006 | 1,063 | 1,002 |
| The oldest copy and deletion at the end, s | 30 | 2.2, 2.8 | 2.4, 3.5 | 1.8, 4.8 |
| CPU for K = 1, of Kestrel and its catalogue, ms | | 184 | 170 | 209 |
| The stores' calls for each deletion | | 3.6 | 3.6 | 4.9 |

These need cores that are really there. While the VM's host was starved, K = 100 missed in three runs of three, and in the worst over half the calls failed.

### Short runs

These last 15 s, so their K does not count. Add `--quick --duration 15 --without check` to the command.

| Options | Result | Look-ups' p99, ms |
|---|---|---|
| `-k 125` | Misses one condition: uploads' p99 is 2.1 s | 42 |
| `-k 80 --large` | Holds | 32 |
| `-k 95 --large` | Misses one: 80% of the due deletions are done | 34 |
| `-k 100 --large --fresh-sums` | Holds | 29 |
| `-k 50 --settling` | Holds: 99% of uploads are saved within 2.8 s, which today needs `upload.trust_two_sites`. The goal is 5 | 23 |
| `-k 75 --cells 3` | Holds | 44 |
| `-k 100 --cells 3` | Misses one, the look-ups' | 105 |

Where stores cache their checksums, a large file's deletion needs a copy of its witness, and deletions limit K. With [`fresh_sums`](../../docs/storage.md#witnesses) it needs none.

On one machine, one cell holds more than three. PostgreSQL is not the limit there, and at K = 100 three cells cost the API and its registrars a quarter more CPU.

### Where the CPU goes

| Cores, in the five-minute runs | K = 100 | K = 115 | K = 75, large files |
|---|---|---|---|
| 9 API processes | 5.5 | 5.8 | 4.3 |
| 6 registrars | 3.6 | 3.8 | 2.6 |
| PostgreSQL | 3.7 | 3.9 | 3.1 |
| 5 movers | 2.9 | 3.1 | 2.2 |
| 5 reapers | 1.8 | 1.9 | 2.8 |
| Other daemons | 1.0 | 1.0 | 0.7 |
| Stand-in stores, and the load | 5.3 | 5.7 | 4.8 |
| All | 23.7 | 25.3 | 20.5 |

At that cost K = 250 would need about 55 cores. Four fifths of Kestrel's share is in its Python processes, where [the profile](../waves.md#the-floor) shows
some 600 function calls for a copy, at close to a microsecond each. Why large files' deletions fall behind while the reapers have CPU to spare is not known.

## Four cells against one

**With one core for each PostgreSQL, four cells hold K = 72 and one holds 24.** That is the goal's three times, but from short runs in coarse steps, which leave the ratio between 2.4 and 3.75.

```sh
options="--catalogue-cores 1 --quick --duration 15 --without check --stores-folder /dev/shm"
make bench ARGS="-k 24 $options --set processes.api=2 --set processes.registrar=1"
make bench ARGS="-k 72 --cells 5 $options --set processes.api=9 --set processes.registrar=4"
```

| Cells that take births | K | Result | p99: look-ups, uploads | The busiest PostgreSQL's core |
|---|---|---|---|---|
| One | 24 | Holds | 38 ms, 1.7 s | 76% |
| | 30 | Missed | 63 ms, 2.2 s | 87% |
| Four, beside cell 0 | 72 | Holds | 38 ms, 1.6 s | 57% |
| | 90 | Missed | 87 ms, 6.0 s | 74% |
| The same with `--borrowing`: 9% of writes cross cells | 44 | Holds. No higher K was tried | 35 ms, 1.1 s | 49% |

## A minute with two kills

```sh
make bench ARGS="-k 100 --ha --kill api --kill primary --timeline --cores 32 --quick --duration 60 --without check --stores-folder /dev/shm"
```

The catalogue has three nodes, all on this VM. An API process is killed after 3 s, and the primary with its Patroni and etcd after 33 s. The load repeats no call.

| Look-ups | p99 |
|---|---|
| The whole minute | 2.1 s. The median is 21 ms, and 90% take under 50 |
| The ten seconds in which the API process dies | 45 ms |
| The ten in which the primary dies | 4.1 s |
| The next ten, and the ten after | 118 and 247 ms |

Over the minute, p99 is 5.3 s for uploads and 6.2 s for small rules. Of 992,670 calls, 531 failed. No promise was broken at the stores.

Without that load, a failover of version 0.3 (`4870e87`) stopped writes for 1.5 to 1.7 s when the primary's machine died, and for 3.4 to 4.0 s when it froze, in three runs of each:

```sh
.venv/bin/python -m benchmarks.failover --rounds 1 --only "primary's machine"
```

## One upload

A file of 4 MB is confirmed in 0.4 to 0.8 s, by either client, at XRootD, at an XRootD cluster and at stand-ins that settle for ten minutes, with a guard copy to save it.
Those are single runs of `tests/scenarios/test_quick_uploads.py`, on loopback and a busy machine, without the client's start.
