# A part's file leaves its tape before the rule's home has noted the change

**Found by** an independent test of the fixes to tapes and drains, by a model.

**How it shows.** On three cells, a rule for `tier=1` places each file of a spread dataset alone. Its tape loses that attribute while the evaluator of the dataset's cell is stopped.
A file of another cell is then attached to some dataset. It goes to disk, its tape copy is deleted, and the rule ends OK. This is what [an earlier fix](file-leaves-tape-before-sweep.md) left.

**Cause.** A part knew that a file was leaving a tape unasked only from its own sweep, or from the home's note. In between it had neither.

**Fix.** [Each rule stores its number of tapes](../number-of-tapes.md), and a part has it from the start.

**Test.** `tests/catalogue/test_media_model.py`, the stories on three cells that stop the home's evaluator.
