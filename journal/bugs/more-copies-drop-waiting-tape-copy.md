# Asking for more copies deleted a tape copy that was waiting

**Found by** an independent test of the fixes to tape copies, by a model. [The first fix](medium-changes-outside-drains.md) had missed it.

**How it showed.** A rule was stuck at a tape that had stopped matching. Its owner raised its copies. All went to disks, and the tape's was deleted.

**Cause.** Any change of a rule's clauses made it forget which stores had stopped matching.

**Fix.** It forgets them only if one of its expressions goes.

**Cost.** Such a change is refused until there is a tape, as in a drain.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_asking_for_more_copies_costs_no_waiting_tape_copy`.
