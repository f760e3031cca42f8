# A failing heir sends a disk copy to tape, beside a healthy heir

**Known issue (loss).** If a drained disk's heir is full or failing, a rule that names a tape too can go there for good, although another heir is well.

**Open.**

**Found by** an independent test of the fixes to tapes and drains, by a model.

**How it shows.** A rule for `A|T` is at the disk A, which is drained to the disks `D|E` while D is down or full. The datasets that drew D go to the tape T and stay there, although E is well and empty. The rule says OK.
It shows on one cell and on three, and in b80dae23. [The fix for tapes](drain-ignores-healthy-heir.md) does not cover it.

**Cause, by reading.** Once the rule's record says D, it leaves no draining store. `Placer._place_by_medium` then compares T with E, and counts an heir against a choice.

**Not tried.** Leave heirs out of that comparison while the rule has an unfinished drain of a disk.

**Test.** `tests/known/tapes/failing-heir-sends-disk-copy-to-tape.py`, which is expected to fail.
