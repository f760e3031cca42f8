# On a busy mover, a busy link or store fell many seconds behind

**Found by** [the mix](../timing-lists-and-waves.md): in two of three runs at K = 160, and then in six of six at K = 170.

**How it showed.** Some copies seemed to stay unfinished for the whole run, and in most runs 3 to 8% of calls were refused.
The run now ends with their story. No copy was stuck, and no store was at fault. They belonged to 2 to 19 rules that were stated in the first 23 s, and that
had expired, after their 12 s, before they were OK. The mix counts such a copy as never made. The rules were on the busiest datasets, or to the busiest store.
The API took the backlog for arrears, and slowed those accounts.

**Causes.**
1. A link's window grew only if an epoch's throughput was 15% higher than the last, and else shrank by turns. A busy mover's copies go in waves that are longer than an epoch, so that
   comparison was chance. Windows stayed at 32 to 128 with thousands of files waiting and the mover a third busy. The busiest dataset needs 570 copies a second on one link, and got about 130.
2. A store's load was the copies that it had had, smoothed. A full mover makes no more than the others, so its store got a helper late, and only after other stores had been handed over.
3. Copies from a source that hung each took a connection to their destination. A busy process finds its own handshakes slow, took the store for swamped, and opened about four a second.
   The checks behind them waited for 500 ticks, which is 5 s or more.

**A wrong guess.** We took the third for the whole cause. With only that mended, three runs of three missed as before.

**Fix.** A window also doubles while most copies end within 0.75 s. A busy store's load counts its backlog and rises at once, and helpers are seen to before hand-overs.
A pool may have as many other connections as long requests hold. An account keeps at least 300 places for commits, not 200, which allowed about 600 copies a second.

**What is left.** With the fix, [one run of six at K = 170](../taking-turns.md#the-runs) still began so, with 13,115 such copies, and five had 10 or fewer. That is at the limit of the machine, and [an open bug](cold-start-at-the-limit-falls-behind.md).
The first cause was seen in a running mover, and reproduced. The other two were read from the code, and no run shows what either fix gains by itself.

**Cost.** Small files may queue at a link for a second or so, within the stores' limits, before the window stops growing.

**Test.** `tests/unit/test_scheduler.py`: `test_one_link_keeps_up_with_a_busy_dataset_whose_copies_go_in_waves`, which ended up to 22 s behind, and the next.
`tests/drivers/test_http.py`: `test_requests_that_hang_do_not_hold_up_the_others_of_a_busy_process`, which took 500 ticks and takes about 50.
