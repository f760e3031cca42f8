# In a drain, the evaluator fails on a store that its placer does not know

**Found by** an independent check of a record of calls, by a model. It was seen in one run, and has no script.

**How it showed.** During a drain with `--move-rules`, evaluation was set aside seven times with `KeyError`, until the drain was cancelled.

**Cause.** Two fixes bred it. Where other rules' copies leave too few stores, a placer asks a second one that has all heirs.
If the rule allows disk and tape, the first then weighed that choice's media by its own table of stores, which lacks those heirs.

**Fix.** A choice is weighed by the placer that knows its stores. It costs nothing.

**Test.** `tests/unit/test_placer_answers.py` places 3,000 random units in grids with drains, both media and barred stores. Each of its seeds failed without the fix, with that error.

**Tried and left.** Looking the stores up in the grid passed until the test's rules had moves: the drawbacks of a store come from the same table.
