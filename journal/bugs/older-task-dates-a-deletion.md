# An older task lets a copy go on a reading from before it was spare

**Known issue (loss).** A large copy can be deleted on a reading of its witness from before its deletion was queued, though never one of over three minutes ago. If the witness rotted behind its cached checksum in those minutes, and was the only other copy, the file is lost.

**Open.** Version 0.5 has the same code.

**Found by** the judge of [the model of a real grid](../real-grid-model.md), in up to 5 of 1,273 deletions. No file was lost there.

**Cause.** A task names a file and a store, and deletes all that is spare there. `read_lately` takes the task's age for the deletion's. So a task that was queued for a scratch copy, or for what a failed copy left, lends its date to a replica that became spare later.
The test shows that. That the model's cases came this way is inferred: in those that were printed, the last reading was the copy that had made the replica, or one of about that time.

**Weighed, and not built.**

| Option | Why not yet |
|---|---|
| Record with each replica when it became spare | It is the right fix, and changes how replicas are packed |
| Date a task by when it first falls due | A task that is postponed, or waits in a backlog, is still too old |
| Believe only what this reaper has read for this deletion | A reading by the verifier, or one recall for several copies, would then count for nothing |

**Test.** `tests/known/test_stores_and_copies.py`: `test_no_copy_goes_on_a_reading_from_before_it_was_spare` is expected to fail with the older task.
