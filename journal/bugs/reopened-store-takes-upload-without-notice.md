# A store that the backup has switched off takes uploads without a notice

**Open.** No fix has been tried.

**Found by** an independent test of the fixes to stores, by a model.

**Harm:** LOSES a confirmed upload. **Promise:** B3, B10; backup.md: the new cluster leaves its notices "before its first upload or registration".

**Commit:** 6ea243eb. **Kind:** left over by 7029d444 (k04-old-cluster-deletes-successors-upload). 198365fd has the wider k04 (not run). Only waits are shortened.

**Trigger:** A has `--no-write --no-delete` when the backup is taken, as during maintenance. Both the old and the restored cluster switch it on again.
The new one confirms an upload at A and copies it to B, and leaves no notice at either. The old one's audit deletes both copies. The new one still lists both.
With `--control` both notices are left, and the old cluster pauses (that run was cut short by my time limit after showing this).

**Cause:** `_RENEW` (catalogue/restoring/markers.py:21) ends in `WHERE can_delete OR can_write`, so A gets no `former_markers`.
`owes_notice` (verification/markers.py) is then false for it once it is writable, and `Renewal.step` serves the others only after one has a new marker.
By the code, if all stores were off in the backup, even `deletion resume` claims nothing (not run).

**A fix to try:** Give every store its former marker, and renew it when it is opened. Or let a store without one owe the notice at the others, as a closed one does.

**Runs:** one ran to its end (exit 1). Two more were cut short by my time limits on the busy machine. The script takes 2 to 3 minutes there.

**Test.** `tests/known/stores/reopened-store-takes-upload-without-notice.py`, which is expected to fail.
