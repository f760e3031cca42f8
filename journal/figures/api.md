# Look-ups and listings

**Status:** a record of version 0.1. [The manual](../../docs/performance.md) has the present figures.

```
TMPDIR=/dev/shm python -m benchmarks.api --files 700000 --seconds 6
```

One API process and PostgreSQL with fsync on; TLS, tokens and fences on; 30 stores, 4,000 accounts drawn with Zipf
exponent 1, two replicas a file. Half the look-ups are for popular files, and each answer is checked.

One run of commit `f2ddf53` on Python 3.14.8, on 6 cores of a shared 32-core AMD EPYC VM at a load of 27 to 32. The
catalogue was on a memory file system, so its syncs cost nothing.

| | |
|---|---|
| 1,250 look-ups a second: CPU each, API + catalogue; median, p99 | 237 + 96 µs; 8.1, 14 ms |
| 2,500 look-ups a second | 199 + 74 µs; 4.1, 12 ms |
| One client, look-ups a second | 1,470 |
| 32 clients, look-ups a second | 6,935 |
| Listing files, a second | 214,000 |
| Listing replicas, files a second | 98,000 |
| 1,000 look-ups a second beside that listing: median, p99 | 15, 28 ms |
| Peak memory of the API | 84 MiB |

These are of version 0.1, and the machine's load weighs on them. [The journal](../api-hot-path.md#the-same-benchmark-at-other-loads) has runs at other loads.

A long listing of replicas takes a whole core. [The main page](one-machine.md) has look-ups under the whole daily mix, and
[breadth.md](breadth.md) has larger listings through each interface.
