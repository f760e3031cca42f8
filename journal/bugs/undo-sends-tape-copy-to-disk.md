# An undone erasure sends a tape copy to disk

**Known issue (loss).** If a rule allows a disk too, and its tape is drained before an erasure is undone, it can come back on disk, even if the tape has an heir. The tape copy is deleted. Move the rule to a tape.

**Open.**

**Found by** an independent test of the fixes to tapes and drains, by a model.

**How it shows.** A rule for `tier=1` waits at a tape that has lost that attribute, which a disk still has. The dataset is erased, and that is undone. The rule comes back OK on disk, and the tape copy is deleted.
So too if the tape changes within the window, or is drained then, even to a healthy tape. It shows with every grouping, on one cell and on three, and in b80dae23.

**Cause, by reading.** The rule is stated again with no record that it leaves the tape unasked, or the drained tape has no bytes left. So `Placer.tapes_left` is empty.

**Fixed in part.** An ended rule keeps its moves from changed tapes, and the undo begins one for each of its tapes that has stopped matching since. A rule that places files alone remembers for that which tapes matched it.

**Cost.** Those tapes' ids in the erasure's record.

**Left.** A tape that is drained within the window loses its copy, as documented, and the rule then takes a disk although a tape heir is well. The placer asks for a tape only while one holds some of the data.
Asking for one anyway would leave the rule stuck with no copy of its own wherever there is no heir, so that was not tried. The cure is [to store each choice's number of tapes](short-rule-waits-for-needless-tape.md).
By reading, a rule that places files alone also misses a tape that changed just before the erasure, if the sweep had yet to reach it. So may any rule that was waiting at a draining tape, or that an earlier release ended.

**Test.** `tests/catalogue/test_waiting_tapes.py`, `test_a_rule_whose_tape_has_changed_comes_back_waiting_for_one`, failed without the fix. `tests/known/tapes/undo-sends-tape-copy-to-disk.py` shows the drain, and is expected to fail.
