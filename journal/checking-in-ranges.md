# Checking the catalogue in ranges

**Status:** in use. The figures are from before replicas and locks were [packed in one row](one-row.md).

## The problem
`kestrel check` had not finished after nine minutes on 23 million files. We suspected the sessions' pinned index plans.
That was wrong: the check lifts them. Its plan on 1 million files showed one statement taking 17 of the 29 s that all
took in turn. It joined 9 million rows to `dids` before grouping them, on one core, with a dozen hash tables and
materialised results that could each take 256 MB. We did not rerun the 23 million.

## The options
| Option | 1 million files | 5 million | Load average |
|---|---|---|---|
| Whole tables, three statements at once | 18.5 s, 871 MB | 76 s, 3,500 MB and 830 MB of scratch files | About 20, on 16 cores |
| Ranges of 50,000 files, four connections. Chosen | 11 s, 205 MB | 34 s, 247 MB | About 70, on 8 cores |

The machine was far busier for the second row, so the times understate the gain. The work is still linear, at 20 µs a file.

A counter's files lie in many ranges, so partial sums must be kept somewhere. Only the last of these was built.
- A temporary table gives its transaction an id, and the event feed waits for the oldest of those.
- A dictionary in the API process grows with the number of rules.
- Sums of hashes need no room, but cannot say which counter is wrong.
- SQLite's temporary database spills to disk. Counters that balance within their range never get there.

## What had to change
Two invariants walked down from every rule, which each range would have repeated. They now walk up from the range's
datasets. Nested loops are switched off, because a range that is newer than the statistics looks empty.

No test had ever shown that the check finds anything. `tests/catalogue/test_check.py` plants 31 kinds of damage. It passed
on the old statements before they were changed, and passes now with ranges of two files.
