# Accounting

**Status:** a record of version 0.4. [The manual](../../docs/performance.md) has the present figures.

`python -m benchmarks.accounting` times one cell with 500,000 datasets at two stores each, 4,000 accounts at 25 stores each, 1,000 stores, and 20,000 links that carry two activities every day.
That stands for 30 million files. The totals are written directly, since no dataset's files are read. These are from one run of version 0.4 on a 32-core machine at a load of about 70.

| Work | Seconds | Repeated |
|---|---|---|
| Counting by store | 0.02 | Every 2 min |
| Counting by account | 1.8 | Every 3 min |
| Counting by scope, without its rests | 11 | Every 33 min |
| Adding up the reads of 100,000 datasets | 0.9 | Every 2 min |
| The 50 largest accounts, for 30 days with no change | 0.02 | |
| Traffic by activity, for 30 days | 0.24 | |
| Traffic by link, for 30 days | 1.1 | |
| Today's 500 busiest links | 0.06 | For `/metrics` |
| The 50 most read datasets | Under 0.01 | |
