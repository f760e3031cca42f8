# What the fixes after version 0.4 cost

Version 0.4 (198365fd) and the later commit ran in turn, three times each, on an otherwise idle 32-core VM. Every run is here.

## The mix

```sh
make bench ARGS="-k 30 --quick --cores 32 --stores-folder /dev/shm"    # With --cells 3 for three cells.
```

| Later commit | Cells | Figure, in ms | 0.4 | Later |
|---|---|---|---|---|
| 19888496 | 1 | CPU for K = 1 | 301, 309, 302 | 310, 297, 311 |
| 19888496 | 1 | Median upload | 809, 769, 796 | 788, 753, 818 |
| 12bbbf39 | 3 | CPU for K = 1 | 340, 352, 365 | 341, 335, 313 |
| 12bbbf39 | 3 | Median upload | 837, 858, 802 | 752, 739, 730 |

No cost shows at this K. Nor does a gain: on three cells the runs of 0.4 waited more for the VM's host. The highest K was not measured again.

## One upload

The mix's stores do not settle, so it says nothing of [the wait where no store syncs](bugs/k01-two-power-cuts-lose-upload.md).
[This script](timing-0.5/one_upload.py) sends five files of 4 MB in turn to a stand-in that settles for 10 s, under default settings. The later commit is 12bbbf39.

| The two other stores | Figure, in s | 0.4 | Later |
|---|---|---|---|
| Sync | Median | 0.28, 0.31, 0.29 | 0.29, 0.29, 0.29 |
| | Worst | 0.48, 0.52, 0.45 | 0.46, 0.51, 2.81 |
| Settle for 10 s | Median | 0.28, 0.27, 0.28 | **12.6, 12.6, 12.7** |
| | Worst | 0.47, 2.81, 0.52 | 12.8, 12.8, 13.1 |

So where no store syncs, an upload now takes its store's settling time and 2 to 3 s. That time is ten minutes by default.
