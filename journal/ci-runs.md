# Every full run of CI

From version 0.7 on, so that the rate of chance failures is known. A run that was stopped says nothing of the tests that it did not reach.

| Commit | Machine | Result | Failures |
|---|---|---|---|
| 55866f47 | Load 100 to 230 | Stopped after 39 minutes, at 4,722 passed | Two by chance: [a stale sum of unregistered writes](bugs/deleted-writes-still-count-in-other-cells.md), which was the product's, and [one job's look meeting another's write](bugs/look-meets-anothers-write.md) |
