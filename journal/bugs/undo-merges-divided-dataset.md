# An erasure and its undo cost a divided dataset one of its two tape copies

**Found by** an independent test of the fixes to placement, by a model.

**How it showed.** A container's rule had a dataset divided over two small tapes, and another rule had it at a third. After an undo both were at the third, and the first copy was deleted.

**Cause.** The ended rule did not record what was divided, and such a dataset had no placement. So the undo chose among the stores that had it whole.

**Fix.** The [division of single datasets](kp2-rooms-add-up.md) was undone. It was in no release.

**Cost.** Such a rule stays stuck from the start, as it did before.

**Test.** None of its own, since no rule can reach that state now.
