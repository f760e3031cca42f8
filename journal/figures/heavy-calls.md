# Heavy calls

**Status:** a record of version 0.2. [The manual](../../docs/performance.md) has the present figures.

```
TMPDIR=/dev/shm python -m benchmarks.heavy_calls
```

One account sends each call to a new API process, while another looks up one file every 10 ms. The tables give the worst delay
of those look-ups, and the most by which the process grew. The catalogue has 200,000 files, and no daemon runs.

This is one run of version 0.2 on Python 3.14.8, on a shared 32-core AMD EPYC VM at a load of 37 to 52, with the catalogue on a memory file system.
On so busy a machine the delays vary about threefold between runs. [access.md](../../docs/access.md#limits) has the limits.

## Past a limit

| Call | Body, MB | Answer | Took, s | Worst look-up, ms | Memory, MB |
|---|---|---|---|---|---|
| A long expression for many | 0.9 | 413 | 0.1 | 32 | 7 |
| Half a million keys | 5.9 | 413 | 0.2 | 181 | 61 |
| Too many keys for one | 0.4 | 413 | 0.1 | 27 | 6 |
| 100,000 rules with a dataset | 3.4 | 413 | 0.1 | 99 | 30 |
| 400,000 members | 14.4 | 413 | 0.1 | 113 | 29 |
| One name too many | 0.9 | 400 | 0.0 | 10 | 5 |
| Four million empty lists | 12.0 | 413 | 0.1 | 42 | 27 |

## At the limit

Each call has 25,000 items, unless its row gives another number. Setting metadata puts 25 keys on each of 1,000 datasets.

| Call | Body, MB | Answer | Took, s | Worst look-up, ms | Memory, MB |
|---|---|---|---|---|---|
| Look-up | 0.9 | 200 | 0.3 | 99 | 29 |
| Look-ups, 20 at once | 0.9 | 200 | 8.0 | 416 | 174 |
| Look-ups of 100, 500 at once | 0.0 | 200 | 2.7 | 176 | 47 |
| Downloads | 0.4 | 200 | 3.9 | 152 | 29 |
| Metadata | 0.9 | 200 | 1.8 | 191 | 19 |
| Files | 0.9 | 200 | 0.5 | 180 | 36 |
| Progress | 0.9 | 200 | 0.1 | 70 | 7 |
| Datasets | 1.2 | 201 | 1.1 | 248 | 31 |
| Datasets with rules | 2.4 | 201 | 9.8 | 376 | 117 |
| Datasets' replicas | 0.8 | 200 | 0.5 | 244 | 20 |
| Attach | 0.9 | 201 | 1.0 | 176 | 52 |
| Detach | 0.9 | 200 | 1.5 | 288 | 59 |
| Attach to many | 1.9 | 201 | 4.8 | 344 | 74 |
| Container | 0.8 | 201 | 1.8 | 135 | 25 |
| Rule on the container | 0.0 | 201 | 1.2 | 76 | 25 |
| Set metadata | 0.2 | 201 | 1.1 | 114 | 2 |
| File rules, all or none | 0.9 | 201 | 6.2 | 235 | 117 |
| File rules, each alone | 0.9 | 200 | 8.5 | 151 | 77 |
| Dry run | 0.9 | 200 | 4.1 | 228 | 124 |
| Start uploads | 1.1 | 200 | 4.1 | 77 | 114 |
| Start Rucio's uploads | 1.8 | 201 | 1.6 | 223 | 55 |
| Finish uploads | 0.6 | 200 | 0.6 | 104 | 36 |
| Suspects | 0.9 | 200 | 1.9 | 122 | 18 |
| Suspect URLs | 1.0 | 201 | 0.9 | 49 | 40 |
| Declare bad | 0.9 | 201 | 2.0 | 269 | 76 |
| 12 slow searches, given up | 0.0 | not read |  | 20 | 2 |
| 300 listings, not read | 0.0 | not read |  | 217 | 263 |

## Many slow accounts

```
TMPDIR=/dev/shm python -m benchmarks.slow_neighbours
```

Each of several accounts sends ten calls that wait for a lock, while another makes calls of the same kind for 8 s. This is one run, on the same VM at a load of about 25.

| The other account's call | Slow accounts | Median, s | Worst, s |
|---|---|---|---|
| Lists scopes, by itself | 4 | 0.01 | 0.05 |
| | 12 | 0.01 | 0.82 |
| Makes a dataset, in the same batches as theirs | 4 | 0.01 | 2.3 |
| | 12 | 0.01 | 3.1 |
