# A rule that leaves a dead, full, failing or changed store can change its copy's medium

**Found by** the model that made [the medium binding in drains](drain-changes-medium-among-own-stores.md).

**How it showed.** A rule for `tier=1` had its copy on a tape. The tape lost that attribute, and only a disk had it still. The copy went to the disk, the tape's was deleted, and the rule said OK.
Likewise, a dataset that filled its tape went to a disk as a whole.

**Cause.** No record said which medium a copy had. Rounds of fixes guessed it from the tapes that still held data. That kept live tape copies, but a dead tape's copy stayed on disk for good,
and a disk copy that [had to go to tape](disk-drain-waits-beside-its-rules-tape.md) stayed there.

**Fix.** [Each rule stores its number of tapes](../number-of-tapes.md), and returns to it from either side.

**Cost.** With no tape, the rule is stuck although a disk has the copy.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_dead_tapes_copy_returns_to_tape_once_there_is_one`, and `test_number_of_tapes.py`, `test_a_disk_copy_returns_from_the_tape_that_took_it`.
