# A catalogue larger than its memory

**Question.** Does one primary still serve the mix when it can cache under a tenth of the catalogue, or are packed rows
or shards needed? The figures are in [docs/performance/scale.md](../docs/performance/scale.md).

**Method.** `catalogue.memory` alone proves nothing, because the kernel caches the rest. `benchmarks/scale/memory.py`
moves PostgreSQL into a memory cgroup before anything is loaded, so that its page cache is charged there too. The limit
is lifted while loading, and set again after a checkpoint. The cgroup stayed within 4 MB of its limit in every run that
outgrew it.

**Result.** Look-ups cost 2.43 buffer misses each with 7 million files in 800 MB, and 2.44 with 20 million in 1.9 GB. So
the cost follows the share that is cached, not the size. Adding the rest of the mix raised that only to 2.68 and 2.51:
new files have neighbouring ids, and every per-file table leads with the id. Memory gave no reason to build packed rows
or shards, and neither was built.

**What this does not show.**
- The delays. The machine was overloaded by other work: look-ups were slowest, at 144 ms for the 99th percentile, in the
  smallest catalogue, which read nothing from disk. That is why the page gives I/O and CPU for each look-up.
- A real disk. This one is virtual, and its host may cache it.
- The highest K. Only K = 5 and K = 10 were tried.

**Mistakes.**
- The first version also reported the bytes that PostgreSQL's processes wrote, from `/proc`. It gave 220 KB for each
  look-up in a catalogue that did not grow, and 1.6 KB in the next run. The cause was not found, so the figure was removed.
- The first soak began with 8.2 million files, and was stopped for want of disk. The one reported has 4.5 million.

**Vacuum.** In 13 minutes, 2.3 million rows were updated or deleted, and at most 128,000 were dead at a sample. That
number rose for seven minutes and then swung between 65,000 and 128,000. The queue tables grew steadily, from 7.0 to
8.6 MB, while the big rule's tasks were being used up. A longer soak must show whether that stops.
