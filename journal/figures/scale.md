# Many stores and many machines

**Status:** a record of versions 0.1 to 0.4. [The manual](../../docs/performance.md) has the present figures.

Each figure from separate machines is one run. The machines are AMD EPYC VMs. Traffic goes through tunnels that take a core of each busy
machine, and processors differ by up to a factor of two.

## 900 million files

**With 903 million files, K = 100 met every condition of [the mix](../../docs/performance/mix.md) for five minutes but one: look-ups had a p99 of 68 ms, against 50.** So the goal is missed.

| | Machines | Cores each | |
|---|---|---|---|
| 36 cells with their daemons | 38 | 4 | 25 million files in 17 GB each, with 16 GB of memory. Only cell 1 has standbys |
| The directory | 6 | 4 | 68 GB |
| Cell 0 | 1 | 8 | |
| The API | 8 | 8 | 5 API processes and 3 registrars each |
| 30 stores, and the load | 3 and 1 | 8 | No delay is added to round trips, which take about 2 ms |

The catalogue had a million rules, and took 8 minutes to load. Half the look-ups were spread over all its files.
The run was of `b8f0fc96` on Python 3.11, with `--shape files=900000000 --without check --set catalogue.memory=2GiB --set transfer.bulk_window=5`, and `max_inbound` and `max_outbound` of 4,000.
[Its output](../nine-hundred-million/900-million-5.txt) has every setting, and the journal has [the earlier runs](../earlier-scale.md), which were worse.

The load then went on for a sixth minute, in which everything on the machine of cell 1's primary was killed. **That cell answered nothing for 3.0 s.**

| | Limit | The five minutes | The minute of the kill | Its worst ten seconds |
|---|---|---|---|---|
| Look-ups: median | | 18 ms | 17 ms | |
| Look-ups: p99 | 50 ms | **68 ms** | 103 ms | 2.5 s |
| Uploads: p99 | 2 s | 1.3 s | 1.3 s | 1.5 s |
| Small rules: p99 | 5 s | 2.4 s | 5.3 s | 6.8 s |
| Failed | 0.1% | 168 of 4.9 million calls | 1 look-up, 8 uploads and 1 rule | |

Each second there were 2,986 copies for the mix, 1,421 for the big rule and 2,886 deletions. No promise was broken. Kestrel and its catalogue used 73 cores.

- **On starved VMs it misses by far.** [Two later runs](../where-the-time-goes.md), which show where the time goes, lost 15% of theirs to their hosts.
- **The load begins badly.** In each ten of its first 50 s, which are not measured, over 1% of uploads and small rules never finished.
- **Look-ups hardly share batches.** Each API machine reads each of 42 cells by itself, so more API machines help little.
- **The VMs waited for their hosts,** for 12 of their 280 cores. How much of the look-ups' tail is theirs is not known.
- **`kestrel check` has not run at this size,** so the run is below the mix's specification.

## One, four and sixteen cells

**The goal of K = 500 is missed.** Sixteen cells met every condition but the look-ups' at K = 200. At 300 they kept up, and uploads were too slow as well.
Each cell is one machine of 8 cores, with its daemons and about a million files. Cell 0 and the directory have further ones.
The API's machines and the stores are as above. `kestrel check` was left out.
These runs are of earlier commits of this version, in which uploads still waited for a busy dataset's new parts.

| Cells | API machines | K | Measured | p99: small rules | uploads | look-ups | Failed calls | Busy: cells | API | Conditions missed |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 2 | **60** | 60 s | 2.1 s | 1.1 s | 33 ms | None | 65% | 43% | None |
| 1 | 2 | 70 | 60 s | 2.7 s | 1.7 s | 97 ms | None | 66% | 42% | Look-ups |
| 1 | 2 | 80 | 300 s | Never | Never | 80 ms | 0.6% | 82% | 48% | Most |
| 4 | 8 | 140 | 60 s | 2.8 s | 1.5 s | 74 ms | None | 62% | 53% | Look-ups |
| 4 | 5 | 150 | 60 s | 3.0 s | 2.0 s | 65 ms | None | 63% | 62% | Look-ups |
| 4 | 8 | 180 | 300 s | Never | Never | 75 ms | 1.4% | 78% | 62% | Most |
| 16 | 16 | 200 | 60 s | 2.4 s | 1.5 s | 73 ms | None | 55% | 63% | Look-ups |
| 16 | 16 | 300 | 60 s | 3.2 s | 3.9 s | 99 ms | 2 of 3 million | 70% | 70% | Look-ups, uploads |

"Busy" is of the busiest machine. A run of 60 s is below the specification, so its K does not count. At K = 180 the judge reported broken promises, and [each was traced](../nine-hundred-million.md#reports-of-broken-promises) to a stand-in that was down.

[The runs of 16 cells](../sixteen-cells.md) broke no promise. They had `catalogue.spare_connections=500`. Their VMs lost about 5% of their time to their hosts, and the worst lost 29%.
In their first 30 to 50 s, which are not measured, over 1% of uploads never became available. K = 400 collapsed on earlier code, and has not been tried since.

| Cells | What limits K |
|---|---|
| 1 | Its machine's cores, which PostgreSQL shares with the daemons |
| 4 | The cells' cores. Each gets batches from every API machine. PostgreSQL used 9.4 cores at K = 140, against 2.1 for one cell at 70, with a big rule five times as fast |
| 16 | The look-ups' tail, whose cause is not known. The uploads' waits for parts, of up to 4 s, have since been removed, but 16 cells have not run again |

## Cells

**Four cells have held 2.4 times the K of one. The goal of three times has not been shown.** Each PostgreSQL has one core, and the four take births beside cell 0.

```sh
options="--catalogue-cores 1 --quick --duration 15 --without check --stores-folder /dev/shm"
make bench ARGS="-k 20 $options --set processes.api=2 --set processes.registrar=1"
make bench ARGS="-k 48 --cells 5 $options --set processes.api=6 --set processes.registrar=4"
```

| The highest K that met | One cell | Four cells | Ratio |
|---|---|---|---|
| Every condition | 20 (look-ups' p99 34 ms) | 48 (31 ms) | 2.4 |
| Every condition but the look-ups' | 32 (71 ms) | 72 (53 ms) | 2.25 |

These are the best single runs of 15 s, without `kestrel check`, so their K does not count. They are of several commits from about `73c6b672` to `381e7d81`, on 32-core AMD EPYC VMs.
Runs vary widely: one cell also missed K = 26, with its core full. Four cells were only half busy at K = 72, but every run above that was starved by the VM's host, and missed.
On a badly starved VM, four cells collapsed at K = 44 to 60 too.

| Four cells | K | Result |
|---|---|---|
| `--borrowing`: a tenth of the writes cross cells | 44 | Misses only the look-ups' limit (120 ms), on a starved VM |
| | 66 | Missed: 0.4% of calls fail, and look-ups take 102 ms |
| `--sudden`: the load begins with one cell in use | 48 | Meets every condition after the warm-up. In the first 10 s, p99 is 6.9 s for small rules, 9.2 s for uploads and 162 ms for look-ups. All are in time from second 20 |

[The journal](../full-batches.md#every-run) lists every run.

## 1,000 stores

These figures are of version 0.1, with stand-ins on one machine. That version also ran with [a machine for each store](../earlier-scale.md#on-1000-machines).

```sh
python -m benchmarks.scale.stores --stores 1000
```

| On an 8-core AMD EPYC VM | |
|---|---|
| Idle: Kestrel and its catalogue | 6.5% of one core (3.9 and 4.7% on a 32-core VM) |
| `GET /v1/status` | 14 ms |
| Accepting a rule on `*` | 10 ms |
| The first call after a change to a store | 25 ms |
| A quarter of the stores go down while every store is owed 10 files: until the rest is copied | 7.8 s |
| The slowest look-up meanwhile | 71 ms |
| They return: until every rule is OK | 5.4 s |
