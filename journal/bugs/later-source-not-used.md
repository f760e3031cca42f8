# A large rule's copies waited for hours though a healthy store had the files

**Found by:** an independent test at scale, by a model

**How it showed:** 1,000 files with a second source waited behind 100,000 whose only source was down.

**Cause:** One task of a flow was reviewed at a time, and each unchanged one put the whole flow off.

**Fix:** A flow that lacks only a source has all its tasks swept, in pages, and rests between sweeps. A sweep begins when its
destination reopens, too. Any other flow is swept once a sampled task has changed, as when its rule has moved away.

**Cost:** Each such flow is reviewed for up to a tenth of the time. A rule of millions of files that has moved away still takes
some time to lose its old tasks, 500 files at a time.

**Test:** `tests/unit/test_waiting_work.py`, `test_all_the_tasks_of_a_flow_that_has_lost_its_source_are_reviewed_before_it_rests`. It
failed without the fix, and the reproducing script no longer shows the bug. The test before it is for a closed destination.
