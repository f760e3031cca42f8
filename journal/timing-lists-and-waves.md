# Timing lists, waves and the interpreter together

**Status:** K = 100 takes 115 ms of CPU for K = 1, against 170 in 0.5. K = 160 missed a condition in each of three runs.

`f1f6b50d` on Python 3.11.7 and `aabae21d` on 3.15 ran in turn, on an otherwise idle 32-core AMD EPYC VM, with `--cores 32 --quick --duration 30 --without check --stores-folder /dev/shm`.
The runs are too short for their K to count. \* marks those whose host was starved. What each change gains by itself is on its own page, as far as it was timed.

| | ms of CPU for K = 1 | Look-ups' p99, ms | Uploads' p99, s | Missed |
|---|---|---|---|---|
| 0.5, K = 100 | 199\*, 170, 168 | 420\*, 35, 24 | 4.4\*, 1.4, 1.3 | The starved run |
| New, K = 100 | 116\*, 115, 110 | 24\*, 28, 23 | 1.4\*, 1.4, 1.4 | None |
| New, K = 160 | 113\*, 118, 110 | 155\*, 51, 39 | Never\*, 2.0, 1.7 | See below |

| Cores at K = 100, in the third runs | API | Registrars | PostgreSQL | Movers | Reapers | Evaluators |
|---|---|---|---|---|---|---|
| 0.5 | 5.1 | 3.4 | 3.3 | 2.4 | 1.9 | 0.7 |
| New | 2.3 | 2.0 | 3.1 | 1.9 | 1.1 | 0.5 |

## What stands in the way
- The floor is about [30 ms](where-the-time-goes.md#the-table), without PostgreSQL's work for the daemons. PostgreSQL is now the largest part, and has gained nothing.
- At K = 160 the starved run failed 3.3% of its calls, and the second missed the look-ups' limit by 1 ms.
- **The first and third left copies unfinished for 50 s,** which is about the whole run. The third was not starved, and met every other condition. Its logs were not kept, so this is untraced.
