# After one tape had gone to an heir, the next tape's copy went to disk

**Found by** an independent test of the fixes to tape copies, by a model. [The first fix](medium-changes-outside-drains.md) had missed it.

**How it showed.** A rule had copies on two tapes, and one was drained to an heir. When the other was drained, its copy went to a disk.

**Cause.** The stuck rule took its heir for the second tape's replacement.

**Fix.** If a rule lacks more stores than it has left disks, the tapes that it has left keep their seats.

**Not built.** One judgement where a file's old tape lock is given up. A file's locks do not tell a tape that has been replaced from one that has not, so it could hold a finished move for good.

**Cost.** A rule that is asked for more copies in the middle of a move between tapes may need a tape for them.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_one_tapes_heir_does_not_stand_for_the_next_tape_too`.
