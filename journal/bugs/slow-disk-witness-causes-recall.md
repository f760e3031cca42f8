# If the verifier needs over a few seconds to read a healthy disk witness, the reaper recalls the file's tape copy as well

**Known issue (broken promise).** If the verifier needs over a few seconds to read a healthy disk witness, the reaper recalls the file's tape copy as well.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** Files of 2 MB are on tape, and on a healthy disk with `--no-write` that takes 13 s to serve each. A third copy's rule ends. Every one is deleted as "checked at LYON_TAPE". Real files of some GB take longer than that at any disk, so each such deletion costs a recall.

**Cause.** `verification/proofs.py`, `_by_reading`, hands the reading to the verifier and raises `Later(READ_FIRST)` with no delay, which counts as a failure. After three, within about 4 s, `unread[task.attempts // STUCK_AFTER % len(unread)]` moves on to the tape. The count is the task's, so one file's failures also move the others.

**Test.** `tests/known/deletion/slow-disk-witness-causes-recall.py`, which `make known` runs.
