# An undone erasure sends a tape copy to disk

**Open.**

**Found by** an independent test of the fixes to tapes and drains, by a model.

**How it shows.** A rule for `tier=1` waits at a tape that has lost that attribute, which a disk still has. The dataset is erased, and that is undone. The rule comes back OK on disk, and the tape copy is deleted.
So too if the tape changes within the window, or is drained then, even to a healthy tape. It shows with every grouping, on one cell and on three, and in b80dae23.

**Cause, by reading.** The rule is stated again with no record that it leaves the tape unasked, or the drained tape has no bytes left. So `Placer.tapes_left` is empty.

**Not tried.** At an undo, begin a move from each tape that the ended rule had or was leaving, and that is outside its terms now.

**Test.** `tests/known/tapes/undo-sends-tape-copy-to-disk.py`, which is expected to fail.
