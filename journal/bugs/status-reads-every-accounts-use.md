# The status of a cluster of 115 cells took over a minute, and failed

**Found by** a run with 9 billion files on 115 cells, with 4,000 accounts and 30 stores.

**How it showed.** `GET /v1/status` gave 503 after 65 to 70 s, five times in a row.

**Cause.** For the problem `quota_tight`, one API process read from each other cell every limit, and every account's use at every store: up to 14 million rows.
Each such read had 2.5 s, and one that was late began all of them again. Counted on three cells with three stores, the two other cells sent 8 rows for one account, and 1,608 for 201.

**Fix.** Each cell sums each limit with `drawn_by`, as its allowances do, and sends one row. The two cells send as many rows for 201 accounts as for one. These are ordinary reads, without the limit of 2.5 s.

**Cost.** That row has a number for each finite limit, so the process still adds up 460,000 at that size. Leaving out the accounts that are far from their limits would spare it that, but needs a second round. The fix has not been run on 115 cells.

**Test.** `tests/cells/test_quota_costs.py`.
