# A rule without a number of tapes does not return to its medium

**Known issue (broken promise).** Under a rule whose `tapes` is null, a copy that goes to tape for lack of a disk stays there, and a single file's copy on a dead tape can be replaced on disk for good.

**Status: open.** It is what remains of [a rule's changes of medium](medium-changes-outside-drains.md). No live tape copy is deleted.

**Found by** the author of [the number of tapes](../number-of-tapes.md), a model.

**How it showed.** A rule for `tier=1` found one dataset on disk and one on tape. The disk was drained, and its dataset went to the tape. It stayed there when another disk matched.
Under a rule that places each file alone, the tape died. Its files got copies on disk, the rule said OK, and a new tape got nothing.

**Cause.** Each dataset or file goes by the tapes that it has now, so a stand-in becomes its medium.

**Not fixed.** One number would move the data of one medium to the other. A number for each dataset or file needs a change to packed locks. Its owner can state a rule for each medium instead.

**Test.** `tests/catalogue/test_number_of_tapes.py`, `test_a_rule_on_both_media_returns_to_disk` and `test_a_rule_on_both_media_returns_to_tape`.
