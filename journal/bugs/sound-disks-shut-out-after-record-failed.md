# Sound disks passed for put back after their record could not be written

**Found by** an independent test of the fixes to restores and groups, by a model. It was never released.

**How it showed.** `catalogue-N.etcd-count` could not be written on any node for 3 s before a clean stop. Then no node started. Each said that its disk was older than when it last ran, though it was newer.

**Cause.** [An earlier fix](k07-paused-counter-hides-old-disk.md) let the member and the count on its disk go on while the record failed. Such a disk cannot be told from a snapshot of that time, so both were refused.

**Fix.** The member runs only while its count is recorded. At the first write that fails it is paused, and the same count is tried until it is written. A member does not start before that either. So the disk is never more than one ahead of the record, and a snapshot from the wait lacks nothing that the member promised in it.

**Cost.** A machine whose folder cannot be written has no etcd member until it is mended, and the member's log says so if it can. With two such machines, [etcd has no majority](../../docs/failover.md#when-it-waits-for-you): the primary carries on while it reaches both standbys, and nothing can fail over.

**Weighed.** Sealing the disk when its member ends. That costs no vote, but a power cut would still shut sound disks out. Ending the member: the supervisor would count failures, after which it gives the disk up.

**Tests.** `test_a_log_is_sound_although_the_last_counts_could_not_be_written` in `tests/unit/test_etcd_member.py`, and the two after it.
