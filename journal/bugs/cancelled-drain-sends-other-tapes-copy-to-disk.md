# Cancelling one tape's drain sent another tape's copy to disk

**Found by** an independent test of the fixes to tape copies, by a model. [The first fix](medium-changes-outside-drains.md) had missed it.

**How it showed.** A rule that allows disks waited at two draining tapes. One drain was cancelled, and the other tape's copy went to a disk.

**Cause.** The stuck rule had no stores on record, so the reopened tape passed for the other's replacement.

**Fix.** A tape that the rule was drained from keeps its own seat in `Placer.tapes_left`, draining or not.

**Cost.** The rule goes on waiting.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_tape_whose_drain_is_cancelled_stands_for_no_other`.
