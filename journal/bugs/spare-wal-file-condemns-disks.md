# A spare file of WAL had sound disks set aside

**Found by:** an independent test of the fixes to restores and failover, by a model.

**How it showed:** After a checkpoint late in a segment, a restart of all nodes set all three disks aside as lacking writes, and
the catalogue stayed down. Version 0.2 has it too.

**Cause:** PostgreSQL makes the next segment ahead, full of zeros. Given only a folder, `pg_waldump` takes the size of a segment
from whichever file is listed first, and gives up if that is the spare one. Its failure was taken for missing WAL.

**Fix:** The first and last segments are named, so it opens only files that must hold the WAL in question.

**Cost:** None.

**Test:** `launcher/test_disk_check.py`, `test_segments_that_were_made_ahead_and_hold_only_zeros_change_nothing`, which failed
without the fix. It did so on tmpfs and on ext4.
The reproducing script is clean.
