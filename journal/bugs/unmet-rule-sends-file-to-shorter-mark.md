# An owner's unmet rule for a long mark lets a short mark erase the file where it lies

**Known issue (loss).** If its owner's rule for one store of [scratch space](../../docs/erasure.md#scratch-space) ends before its copy is made, a file that a drain left at another is erased there. The erasure is announced, and can be undone in its window.

**Found by** a model that tested the fixes of scratch space, in 2 of 2 runs with a clean control. By the code, 0.6 erased such files too.

**How it shows.** A drain leaves a held file at BRIEF (3 s), where it rightly stays. Its owner adds a rule for YEAR (365 d), which ends before its copy is made (here the link is off). BRIEF's mark erases it.

**Cause.** `_by_owners_rules` counts a lock at any marked store, whether or not the file is there. No copy at YEAR is ever lost, so `hastened` never resets it.

**Not tried.** Demand `lock.store in file.holders`, and in `follow` look again when the holders change. Recording the store in the row mends this too. The three bugs of `scratch_origins` share one cause: its row names no store.

**Test.** `tests/known/commands/unmet-rule-sends-file-to-shorter-mark.py`.
