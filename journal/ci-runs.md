# Every full run of CI

From version 0.7 on, so that the rate of chance failures is known. A run that was stopped says nothing of the tests that it did not reach.

| Commit | Machine | Result | Failures |
|---|---|---|---|
| 55866f47 | Load 100 to 230 | Stopped after 39 minutes, at 4,722 passed | Two by chance: [a stale sum of unregistered writes](bugs/deleted-writes-still-count-in-other-cells.md), which was the product's, and [one job's look meeting another's write](bugs/look-meets-anothers-write.md) |
| fce4331a | Load 50 to 180 | 9,846 passed and 13 failed, in 48 minutes | One by chance: [a file that came back without its MD5](bugs/ended-file-comes-back-without-md5.md), which was the product's. The others failed every time, and came from that day's changes. One of those was the product's: `kestrel migrate` on an empty database |
| f1cfa87c | Quiet | 9,908 passed and two failed, in 36 minutes | Both by chance, and both the tests' own. They are below |

## Chance failures that were the tests' own

Each was forced with a delay, under which the old test fails and the new one passes. Nobody else has read these two changes.

| Test | Cause | Now |
|---|---|---|
| `test_a_killed_command_is_repeated_for_the_same_cell_which_stays_as_it_is_left` | It held a mover to keep the new cell unfinished, but nobody waits for a daemon that is held. The case `daemons` of the test before it had the same race | It holds the cell's PostgreSQL. The other locks the table of heartbeats |
| `test_a_directory_that_is_put_back_denies_no_name_and_gives_none_out_again` | Cell 0 now closes without asking cell 1, so the backup could begin while that was starting | It waits for cell 1 |
