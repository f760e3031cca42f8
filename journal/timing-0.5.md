# What the fixes after version 0.4 cost

Version 0.4 (198365fd) and the later commit ran in turn, three times each, on an otherwise idle 32-core VM:

```sh
make bench ARGS="-k 30 --quick --cores 32 --stores-folder /dev/shm"
```

| Later commit | Cells | Figure, in ms | 0.4 | Later |
|---|---|---|---|---|
| 19888496 | 1 | CPU for K = 1 | 301, 309, 302 | 310, 297, 311 |
| 19888496 | 1 | Median upload | 809, 769, 796 | 788, 753, 818 |

The ranges overlap. These stores do not settle, so the runs say nothing of [the wait where no store syncs](bugs/k01-two-power-cuts-lose-upload.md).
