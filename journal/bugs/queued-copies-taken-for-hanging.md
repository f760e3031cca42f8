# Copies in a store's queue were taken for hanging, and given up

**Fixed.** No release had it.

**Found by** a whole run of `--real -k 1.25`, which held all the same: 948 copies arrived whole and were given up. Those that were reported belonged to one rule, on a large dataset to StoRM, and it was never met.

**Cause.** [The fix for dead pools](dead-pool-stops-whole-store.md) put off a copy that had moved no byte for 7 s, if a later one on its link had come through. StoRM runs 25 copies from one source, and queues the rest. A healthy copy then met that test in two ways:

- Requests that are sent together arrive in any order, so one that began a millisecond later counted as later.
- A copy that has just left the queue reports nothing for 5 s, in which a small file behind it can end.

StoRM carries out a copy whose caller has hung up. So those that were given up kept their places, the queue grew, and their repeats were given up too.

**Fix.** While a link moves bytes, a copy is put off only if one that began 2 s after it came through, and it has still reported nothing 7 s after that. On a silent link the old test stands, since a window can fill with hanging copies in less than 2 s.

**Figures,** from the real scheduler on simulated links: 600 files to a store that runs 25 at once, at 100 MB/s each, four seeds.

| | Before | Only the 2 s | Both |
|---|---|---|---|
| Median 163 MB: copies given up | 450 to 489 | 31 to 44 | 0 |
| Seconds in all; the store alone needs 80 | 212 to 259 | 112 to 172 | 108 to 137 |
| Median 2 GB: copies given up | 68 to 96 | 11 to 22 | 0 |

**Cost.** With a tenth of 2,000 files hanging, the others arrive in 12 s in place of 10, or for 300 MB each in 68 s in place of 61.

**Test.** `tests/unit/test_queueing_stores.py`.
