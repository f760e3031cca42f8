# An undone erasure sends a tape copy to disk

**Found by** an independent test of the fixes to tapes and drains, by a model.

**How it shows.** A rule for `tier=1` waits at a tape that has lost that attribute, which a disk still has. The dataset is erased, and that is undone. The rule comes back OK on disk, and the tape copy is deleted.
So too if the tape changes within the window, or is drained then, even to a healthy tape. It shows with every grouping, on one cell and on three, and in b80dae23.

**Cause.** The placer asked for a tape only while one held some of the data. A tape that is drained within the window holds none.

**Fix.** [Each rule stores its number of tapes](../number-of-tapes.md), and the erasure's record keeps it.

**Cost.** With no tape left, the rule comes back stuck, with a copy on disk.

**Test.** `tests/catalogue/test_media_model.py`, the stories with an undo, and `test_waiting_tapes.py`.
