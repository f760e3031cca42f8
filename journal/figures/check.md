# `kestrel check`

**Status:** a record of version 0.1. [The manual](../../docs/performance.md) has the present figures.

```sh
kestrel up --detach --set standin.synthetic=true --set scrub.every=never --set audit.every=never
python -m benchmarks.background --datasets 8334 --files 120 --stores LYON_DISK,GENEVA_DISK --container all
python -m benchmarks.check
```

Each file has two replicas and two locks. One run each of version 0.1, on 8 cores of a shared 32-core AMD EPYC VM whose load average
from other work was about 70. [The journal](../one-row.md) has one run of 0.2. Memory is what PostgreSQL's processes took beyond their shared buffers, at the peak.

| Catalogue | Time | PostgreSQL's CPU | Memory | Scratch files |
|---|---|---|---|---|
| 1 million files | 11 s | 18 s | 205 MB | none |
| 5 million | 34 s | 98 s | 247 MB | none |
| The same, while a rule on 1 million of them is being locked | 72 s | 130 s | 99 MB | none |
| The same, with the planner's statistics cleared | 60 s | 128 s | 111 MB | none |

The check uses four connections. A long check moves on to new snapshots, so it holds back vacuum only for a while, unless an older
transaction such as a dump keeps it to one. It goes on for as
long as its caller waits, and stops when the caller goes. An API process runs one at a time. At the rate above, 900 million
files would take about two hours, which is an extrapolation.

## Several cells

All cells are checked side by side. Meanwhile each cell's auditor compares its names and claimed paths with the directory, at about 6 µs of its CPU and 2 µs of the directory's for a name.
If it makes no progress for 3 s, the API process does that work.

With `--cells 4` and `--datasets 2000 --files 1000`, the check took 23 s, in one run of version 0.4 on 10 cores of the same VM at a load of about 90.
Spread collections are compared by the API process, so that part grows with their number in all cells.
