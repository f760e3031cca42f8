# The runs on the real grid, and what they changed

**Status:** the record behind [the figures](../docs/performance/real-grid.md).

## Whole runs

Each is `make bench ARGS="--real -k K"`, with 4 million files and the stores' files in memory, on reserved cores of a 32-core VM whose other cores and disk were busy.
Uploads are given by [the judge's inference](guards-while-sealing.md#the-judge), and in brackets by the letter.

| Code | K | Cores; API processes | Uploads in time | Look-ups' p99 | Deletions in time | Copies done | Misses |
|---|---|---|---|---|---|---|---|
| b9ddd507 | 1.5 | 9; one for everything | 99.4% (97.2) | 268 ms | 99.9% | 100% | Look-ups |
| b9ddd507 | 1.25 | 9; one for everything | 99.9% (97.9) | 275 ms | 100% | 94% | Look-ups |
| 09806c02 | 1.5 | 10; two, and two registrars | 97.7% (95.4) | 20 ms | 99.1% | 101% | Uploads |
| ef725b00 | 1.25 | 7; one, and a registrar | 99.4% (97.3) | 23 ms | 99.9% | 92% | **None** |

One more at K = 1.25 shared its six cores with the whole test suite by mistake, and missed six conditions. Its Kestrel took a starved stand-in for down, which the mix counts as 824 breaches. `kestrel check` found none.
Of three shortened runs for tracing, two were starved likewise and one was stopped.

## Why look-ups missed

Every whole run had missed on look-ups, with 98% in time, and we had blamed the shared disk. The short runs had not missed. They differed in `--cores 32`.

The benchmark sized its cluster by K, as for three cores. So one process answered the look-ups, and also sealed and synced every upload, with its TLS handshakes. Its collector paused for 50 to 200 ms about twice a minute.
That does not explain stalls of 700 ms, which we did not trace. `kestrel up` gives a machine of four cores or more a registrar, and the model is meant to show the defaults. It is now sized for the cores that it has, and look-ups are in time.

At K = 1.5 uploads were worse than before. It had two movers in place of one, and the short runs, which had six, gave 96 to 99%. Whether several movers give way less well at a busy store is not known.

## Is the judge's inference fair?

One run at K = 1.5 had the true settling of ten minutes in place of 20 s, with 200,000 files. No upload can then be confirmed by settling, so nothing is inferred.
98.8% were in time, which lies between the two inferred figures above, and above both by the letter. So we keep the inference, and still print both.

That run is kinder in one way: rules of 240 s end before their witnesses have settled, so three deletions in five waited, and the busiest disks were 93% used in place of 98%.

## Copies that were given up

The first run at K = 1.25 wasted 948 copies on one rule, and still met its condition on copies. That was [a bug](bugs/queued-copies-taken-for-hanging.md). After its fix that rule's copies are still late, presumably since StoRM runs only 25 of them at once. Runs still give up 120 to 170 whole copies, which we have not traced.

## Short runs, old and new in turn

These had a quiet 32-core VM each, and `--cores 32 --files 100000 --big 100000 --lifetime 160 --duration 120 --without check`. Each commit ran its own judge.

| K = 1.5, three runs each | 80ed08e3 | b5fd9878 |
|---|---|---|
| Uploads in time | 74, 78, 77% | 99.3, 98.2, 96.2% (96.8, 95.8, 94.0) |
| Deletions in time | 91, 90, 90% | 100% |
| Small rules in time | 97.6, 97.0, 99.4% | 100% |
| Copies done | 88, 86, 83% | 92, 91, 88% |
| Look-ups' p99 | 10 to 13 ms | 10 to 12 ms |

The judge was made stricter after those, so their first figures for uploads may be high.

| `--readers --tenfold`, one run each: 80ed08e3; b9ddd507 | K = 4 | K = 7 | K = 10 |
|---|---|---|---|
| Uploads in time | 74; 96.0% (93.9) | 66; 90.8% (87.8) | 58; 86.4% (84.1) |
| Small rules in time | 97; 100% | 81; 99.5% | 79; 87.5% |
| Repairs in time | 100; 100% | 92; 100% | 33; 67% |
| Copies done | 91; 91% | 83; 93% | 74; 85% |
| Bytes written for each placed | 1.20; 1.22 | 1.24; 1.25 | 1.30; 1.30 |
| Readers' cores | 0.7; 0.8 | 1.3; 1.4 | 1.8; 1.9 |

The host starved the old code at K = 10, and the new at K = 4. At K = 4 and 7 no store is near its limit, so those uploads wait for Kestrel.
Most time is lost before the busiest XRootD sums a file, and before the busiest dCache sends one. The first may be guard copies' checks queueing behind other copies' in a mover, and the second dCache's 250 requests a second. Both are guesses.
