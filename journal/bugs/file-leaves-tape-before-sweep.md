# A file that was evaluated just after its tape changed went to disk

**Found by** a model that read the fixes to tapes.

**How it showed.** A rule for `tier=1` placed each file alone. Its tape lost that attribute, and a file was attached to a dataset before the sweep had reached the rule. That file's copy was made on disk.

**Cause.** Only the sweep notes that a rule leaves a changed tape unasked. Until then the evaluator took it for the owner's wish.

**Fix.** The evaluator reads the tapes' pending changes too. If a file leaves a tape, it commits only if the rule is still as it read it.

**Left.** Another cell's part of a spread dataset can end its own sweep before it hears of the home's note. That was [another bug](part-leaves-tape-before-home-hears.md).

**Cost.** One statement in an evaluation that places files alone, on a grid with tapes.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_file_that_is_evaluated_before_the_sweep_keeps_its_tape_copy`.
