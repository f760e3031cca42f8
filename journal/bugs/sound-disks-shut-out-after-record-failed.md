# Sound disks pass for put back after their record could not be written

**Found by** an independent test of the fixes to restores and groups, by a model. It is open.

**How it shows.** `catalogue-N.etcd-count` could not be written on any node for 3 s before a clean stop. Then no node starts. Each says that its disk is older than when it last ran, though it is newer.

**Cause.** The count on the disk [goes on while the record fails](k07-count-stands-while-member-runs.md), and a disk that is more than one ahead of its record is refused.

**No fix was tried.** A snapshot from that time is ahead of the record too, so admitting such disks could cost acknowledged writes. The message could tell the two causes apart if the disk also kept the last count that was recorded.

**Test.** `tests/known/records/sound-disks-shut-out-after-record-failed.py`. It needs root, for `chattr`.
