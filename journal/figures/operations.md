# Operators' tasks

**Status:** a record of version 0.1. [The manual](../../docs/performance.md) has the present figures.

```
TMPDIR=/dev/shm python -m benchmarks.operations --drained 27000 --others 310000 --events 1300000
```

One run of commit `f2ddf53` (version 0.1) on Python 3.14.8, with one process of each part, on 6 cores of a shared 32-core AMD EPYC VM at a
load of 21 to 27. The catalogue and the stand-ins were on a memory file system, so no disk is in these figures. Answers are
checked.

| Task | Size | Time | Rate |
|---|---|---|---|
| Drain a store of last copies, until it is empty | 27,000 of 337,000 files | 28.5 s | 950 files/s |
| `history` of a dataset | 27,000 files | 0.75 s | 36,000 files/s |
| Retire an account | 310,000 files, 1,550 rules | 17.4 s | |
| Read the feed through the API, in pages of 10,000 | 1,300,000 events | 13.9 s | 93,000/s |
| Trim the feed | 1,440,000 events | 4.0 s | 360,000/s |
| `/metrics`, not reused | 1,003 stores, 30,000 busy links | 0.40 s | |

Stand-ins need no time to settle. With a real store's 10 minutes, `drain.window` bounds a drain at about 330 last copies
a second.
