# A snapshot from while the counter was paused did not show as old (K7)

**Found by** a review of the documented limits, by a model, and reproduced by an independent test of old and empty disks, by a model.

**How it showed.** With only that process paused, the old disk served with a stale node, and 20 of 20 rules were gone.

**Cause.** The etcd member ran on, and nothing outside its disk changed.

**Fix.** A kernel timer sends the counter SIGCONT twice a second. [A timer that kills it](uncounted-etcd-disk-votes.md) had been rejected, since it
would restart the member of every machine that freezes. This one harms nothing.

**Cost.** None. It does not undo a debugger's hold on that one process.

**Test.** `test_the_count_goes_on_although_its_process_is_paused` in `tests/unit/test_etcd_member.py`.
