# Every full run of CI

From version 0.7 on, so that the rate of chance failures is known. A run that was stopped says nothing of the tests that it did not reach.

| Commit | Machine | Result | Failures |
|---|---|---|---|
| 55866f47 | Load 100 to 230 | Stopped after 39 minutes, at 4,722 passed | Two by chance: [a stale sum of unregistered writes](bugs/deleted-writes-still-count-in-other-cells.md), which was the product's, and [one job's look meeting another's write](bugs/look-meets-anothers-write.md) |
| fce4331a | Load 50 to 180 | 9,846 passed and 13 failed, in 48 minutes | One by chance: [a file that came back without its MD5](bugs/ended-file-comes-back-without-md5.md), which was the product's. The others failed every time, and came from that day's changes. One of those was the product's: `kestrel migrate` on an empty database |
