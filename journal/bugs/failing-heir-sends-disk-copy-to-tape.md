# A failing heir sends a disk copy to tape, beside a healthy heir

**Found by** an independent test of the fixes to tapes and drains, by a model.

**How it shows.** A rule for `A|T` is at the disk A, which is drained to the disks `D|E` while D is down or full. The datasets that drew D go to the tape T and stay there, although E is well and empty. The rule says OK.
It shows on one cell and on three, and in b80dae23. [The fix for tapes](drain-ignores-healthy-heir.md) does not cover it.

**Cause.** Once the rule's record said D, it left no draining store. The placer then compared T with E, and counted an heir against a choice.

**Fix.** [Each rule stores its number of tapes](../number-of-tapes.md). It takes an heir rather than one tape more.

**Test.** `tests/catalogue/test_media_model.py`, the story `drain A D|E, begin, down D`.
