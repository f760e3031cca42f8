# If the new tape was full or failing, the draining tape's copy went to disk

**Found by** an independent test of the fixes to tape copies, by a model. [The first fix](medium-changes-outside-drains.md) had missed it.

**How it showed.** A rule was leaving a tape for another, which was full. It went on to a disk, and the first tape's copy was deleted.

**Cause.** Only a tape that had some of the data bound the medium, and the first tape was on the rule's record no more.

**Fix.** While a tape that the rule has left still has the data, the tape that was to replace it binds the medium too.

**Cost.** The rule waits for a tape.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_tape_copy_waits_if_its_new_tape_is_of_no_use`.
