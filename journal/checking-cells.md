# Checking cells against the directory

On four cells, `kestrel check` took 74 s for 2 million files, and had not ended after 2 minutes with 21 million.
Every name went through the API process, at 18 µs of its CPU, and the directory called a function for each. For 900 million names that is 4.5 hours of one core.

| Option | |
|---|---|
| Digests by ranges of keys, in SQL | A key is two BLAKE2b hashes, which PostgreSQL lacks, and storing it would rewrite every file's row. The directory also keeps claims that came to nothing, so healthy ranges would differ |
| A pool of processes beside the API | Bounded by one machine, which has look-ups to answer |
| **Each cell's auditor computes its keys** | Chosen. The others were not built |

A directory cell gets sorted keys and returns those that do not lead to the asker. Only these suspects are asked for in the usual way, so the verdicts are the old ones.
Cell 0's own rows also count as claims, so a directory cell that has any gets the names too.

A search's whole state is one row, and the one with more pages wins. So the asker can do pages itself when no auditor does, with no lease and nothing counted twice.

Four cells, with the directory in cell 0 and 2 million files in the others. Three runs of each, in turn, on 10 cores of a shared machine whose load was about 90:

| Seconds | Time | CPU of the asker | Of three auditors | Of cell 0 |
|---|---|---|---|---|
| Before | 48 to 65 | 35 to 37 | 1 | 27 to 28 |
| After | 8 to 13 | 0.8 to 0.9 | 11 to 12 | 3.6 to 4.0 |

Each cell's own invariants took 12 s, and now run meanwhile. The whole check took 23 s.
With 37 entries deleted, datasets being made and all auditors killed in mid-check, it reported 37.

By arithmetic, 25 million names take an auditor 140 s, however many cells there are. That size was not run.
Spread collections are still compared by the asker, four cells at a time, and it still sums the counters' surpluses.
