# An older task let a copy go on a reading from before it was spare

**Fixed.** Version 0.5 has the bug.

**Found by** the judge of [the model of a real grid](../real-grid-model.md), in up to 5 of 1,273 deletions. No file was lost there.

**How it showed.** A large copy was deleted on a reading of its witness from before its deletion was queued, though never one of over three minutes ago. Had the witness rotted in those minutes, and been the only other copy, the file was lost.

**Cause.** A task names a file and a store, and deletes all that is spare there. `read_lately` took the task's age for the deletion's. So a task that was queued for a scratch copy, or for what a failed copy left, lent its date to a replica that became spare later.
The test shows that. That the model's cases came this way is inferred.

**Fix.** The date was already stored: whatever makes a replica spare queues a task, which lasts while it is spare. A deletion that rests on an earlier reading now looks, under the file's hold, for a task that is newer than the reading. If there is one, the reaper takes its date and reads again.

| Not built | Why |
|---|---|
| Record with each replica, or each file, when it became spare | It stores the date twice, and widens the row that every change writes |
| Date the witnesses' readings back when a copy becomes spare | A reading that is under way then is recorded later, and would count |
| Date a task by when it first falls due | A task that is postponed, or waits in a backlog, is still too old |
| Believe only what this reaper has read for this deletion | A reading by the verifier, or one recall for several copies, would then count for nothing |

**Cost.** An index entry for each task of deletions, which has up to 100 files. A batch with such a deletion reads the tasks that were queued at its store since the reading.

**Test.** `tests/transfers/test_dated_deletions.py`. Both tests fail without the fix.
