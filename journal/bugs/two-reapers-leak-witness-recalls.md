# With two reapers, deletions whose witness is on tape stop for up to 15 minutes after about 2,000 files

**Open.** No fix has been tried.

**Found by** an independent test of tape, by a model.

**Harm:** hang. No data is lost. Meanwhile no disk gets room back from that tape's files, and rules for a full disk stay stuck.

**Promises:** D1 (spare copies go), B2; storage.md, where room is made "as fast as the tape delivers"; monitoring.md, where a queue includes work that waits for tape.

**Takes:** Plain use, with no fault. Two reapers are the default from 16 cores, and with two machines of daemons. A dataset of 4,000 files is on disk and on tape, and its disk rule ends.

**Expected:** All its copies on disk go.

**Got:** 2,200 to 2,300 went, ever more slowly, and then none until 15 minutes after the rule had ended. The tape was idle. The status said "All is well" and "No work is waiting". Each reaper had exactly 500 stage requests open.

**Cause:** `verification/tape.py`, `SingleRecalls`. One reaper asks for a witness's recall and puts the task back. The other claims it, reads the witness and deletes the disk copy. Its `end` finds no request of its own, so the first reaper's stays open. `end_needless` ends a request only if the *tape* replica is gone, which a witness never is, or after `UNASKED_FOR`, 15 minutes. Once each reaper has `MOST_OPEN` such requests, `_make` asks for nothing more.
The status's `queues` query leaves out a `reap` task that is put off with no attempt, so the wait does not show.

**Runs:** 3 of 3. The control, with one reaper, passed.

**A fix to try:** End a witness's request once its file has no spare copy left, or let whoever reads the witness end it. Count deletions that wait for a recall in the `reap` queue. See also `witness-recalls-leave-tape-idle`.

**Test.** `tests/known/tape/two-reapers-leak-witness-recalls.py`, which is expected to fail.
