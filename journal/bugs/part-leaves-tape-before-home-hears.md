# A part's file leaves its tape before the rule's home has noted the change

**Known issue (loss).** With several cells, if a tape stops matching a rule that places each file alone while the evaluator of the dataset's cell is away or behind, a file of another cell can go to disk. Its tape copy is deleted.

**Open.**

**Found by** an independent test of the fixes to tapes and drains, by a model.

**How it shows.** On three cells, a rule for `tier=1` places each file of a spread dataset alone. Its tape loses that attribute while the evaluator of the dataset's cell is stopped.
A file of another cell is then attached to some dataset. It goes to disk, its tape copy is deleted, and the rule ends OK. This is what [an earlier fix](file-leaves-tape-before-sweep.md) left.

**Cause, by reading.** `drift.pass_page` ends the part's sweep although the rules of other homes have no move from the tape yet. `drift.tapes_of` then finds nothing.

**Not tried.** Keep a tape's change in a part until the home has placed those rules again, or note the move on the part's copy of the rule.

**Test.** `tests/known/tapes/part-leaves-tape-before-home-hears.py`, which is expected to fail.
