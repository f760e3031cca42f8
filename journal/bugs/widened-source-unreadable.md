# Drains nested a source until it could not be read

**Found by** an independent test of the fixes to undo and drains, by a model.

**How it showed.** After nine drains a source with 32 brackets stopped every drain with `--move-rules`, and every removal of a store.

**Cause.** Each widening put brackets round the old source.

**Fix.** Expressions are read from left to right, so only the destination gets brackets.

**Cost.** None.

**Test.** `tests/catalogue/test_leaving_for_good.py`, `test_a_source_can_be_read_however_often_it_was_widened`.
Seen to fail without the fix. The reproducing script no longer shows the bug.
