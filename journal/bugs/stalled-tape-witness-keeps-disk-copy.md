# A spare disk copy stays while one tape stalls, though a second tape is well

**Open.** No fix has been tried.

**Found by** an independent test of operators' repairs, by a model.

**Harm:** hang. No data is lost, but the disk gets no room back. **Promises:** D1 (spare copies go), B6; transfers.md, where a copy leaves a tape that brings no file for `transfer.relocate_after`.

**Takes:** One ordinary fault. A file is on two tapes, and its disk rule ends. The tape that was written last accepts recalls and never ends them.

**Expected:** The other tape is the witness, and the disk copy goes.

**Got:** It was still there after 180 s, with `transfer.relocate_after` at 3 s. The status says "No work is waiting". If the stalled tape was written first, the copy goes.

**Cause:** `daemons/reaper.py`, `_by_reading`, turns to the next witness only as `task.attempts` grows. A recall that waits raises `Later` with a delay (`verification/tape.py`, `require_on_disk`), which counts as no attempt.

**Runs:** 1 of 1, and 1 of 2 when both tapes were written at once. The control passed.

**A fix to try:** Turn to the next witness once a tape has brought nothing for `transfer.relocate_after`, and show the wait.

**Test.** `tests/known/mend/stalled-tape-witness-keeps-disk-copy.py`, which is expected to fail.
