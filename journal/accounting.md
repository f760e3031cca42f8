# Accounting beside the main job

An operator who tried 0.3 could get no usage history, no traffic beyond the last hour, and no popularity. All three had to come with no statement
for a look-up or a copy, no scan of 900 million files, and right sums over cells that are sometimes down.

## Usage

Stores and accounts have running totals already, so each cell's expirer copies them now and then. Scopes have none.

| For scopes | Verdict |
|---|---|
| A counter by scope and store | Exact. But every copy and deletion writes one more row, and an upgrade must read every file to fill it. Not built |
| The locks of the rules in the scope | Cheap, but a dataset with 100 analysts' rules counts 100 times. Not built |
| The datasets' totals by store, and lone files found through their rules | Chosen. It reads no dataset's files. A file in two datasets counts twice |

A row for each day was the first idea. It makes a day on which one cell did not count read as a drop, and it writes 100,000 unchanged rows a day.
So a row says from when to when a figure held, and only changes are written. Those moments are the catalogue's own: with dates as keys, a machine whose clock was a year out
would have covered a year of history. The days' ends are converted when they are read.

The pause between counts goes by the rows read, not by the time taken. Otherwise one failover during a count would leave the figures stale for half an hour.

The first version compared old and new figures in Python, in an ordinary transaction. On an overloaded machine, 100,000 pairs of account and store took 29 s, which is
too near that transaction's limit of 20 s. The comparison is now one statement with no limit.

## Reads

This was the first design. They are now [recorded before the answer](counting-reads.md).

A look-up reads the file's row, which has its datasets packed in it. So the note is one more column and one addition to a dictionary.

API processes could add to the datasets' rows themselves. But 100 of them would meet on the popular rows, and write each of the others once for each read.
So they append a batch, and the expirer adds the batches up, less often the more datasets there are. A process tells one cell a second, so 100 processes and 30 cells make 3 inserts a second in each.

The list of the most read needs an index, and one on the count would make every addition write to it. It is on the count's logarithm, which seldom changes.

## Once only

`Database.run` repeats a transaction whose commit went unanswered, and the mover used to drop its totals in an outage. Neither mattered for a chart of the last hour.
Now a batch has a number and is kept until it is in. Adding the figures in the copy's own transaction would survive a kill too, but would put a hot row into every batch of copies.

## The mix

85bfaaf1 and 6f2a0bc9 ran alternately on 32 cores, with `-k 30 --quick --duration 15 --without check`.

| | Before | After |
|---|---|---|
| CPU for K = 1, ms | 166, 143, 179 | 173, 157, 197 |
| Look-ups' p99, ms | 54, 45, 64 | 52, 51, 76 |
| The API's cores | 2.01, 1.74, 2.17 | 2.01, 1.90, 2.29 |
| The catalogue's | 1.17, 0.97, 1.25 | 1.26, 1.10, 1.47 |
| The evaluator's, whose code is the same | 0.33, 0.24, 0.45 | 0.42, 0.33, 0.55 |

The median is 4% higher and inside the earlier range, but every pair is higher. The evaluator rose most, and the last run waited 16 s for its host's cores,
so some of that is the machine. These runs do not show that the mix is no slower.

So the statements were counted, with `pg_stat_statements`, over 35 s of `-k 5 --quick --duration 40 --without check` on a busy machine. That was one run each.

| Milliseconds in the catalogue | At first | With longer pauses |
|---|---|---|
| All statements | 9,605 | 12,019 |
| Counting usage | 234 | 4 |
| Adding up reads | 31 | 0 |
| `traffic.add`, with the upsert that it had before | 16 | 14 |
| Notes of reads, and receipts | 11 | 11 |

Accounting made about 150 of 49,000 statements, all on timers. The second upsert was a wrong guess. The cost was in the counts: a catalogue of under one page was counted every 10 s, however full that page was.
Now the pause is also at least a quarter of a second for each figure, up to 2 min, and reads gather 15 times as long. The second run's 35 s had no count by account or scope and no adding up, so its average is somewhat higher than it shows.
The paired runs were not repeated.
