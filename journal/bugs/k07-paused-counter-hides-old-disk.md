# A snapshot from while the counter was paused did not show as old (K7)

**Found by** a review of the documented limits, by a model, and reproduced by an independent test of old and empty disks, by a model.

**How it showed.** With only that process paused, the old disk served with a stale node, and 20 of 20 rules were gone.

**Cause.** The etcd member ran on, and nothing outside its disk changed.

**Fix.** A kernel timer sends the counter SIGCONT twice a second. [A timer that kills it](uncounted-etcd-disk-votes.md) had been rejected, since it
would restart the member of every machine that freezes. This one harms nothing.

The count also stood while its record could not be written, as in a folder that had become read-only. It first went on, on the disk, which [shut sound disks out](sound-disks-shut-out-after-record-failed.md). Now the member waits for the record.

**Cost.** A machine in that state has no vote in etcd. The wait went when [the log moved](../etcd-log.md).

**Test.** `test_the_count_goes_on_although_its_process_is_paused` in `tests/unit/test_etcd_member.py`.
