# A rule with a divided dataset could not be allowed one more store

**Found by** an independent test of the fixes to placement, by a model.

**How it showed.** It was refused for quota that it did not need. With ample quota it moved onto another rule's copy.

**Cause.** Any change of clauses forgot the division, and planned the dataset whole.

**Fix.** The [division of single datasets](kp2-rooms-add-up.md) was undone. It was in no release.

**Cost.** Such a rule stays stuck from the start, as it did before.

**Test.** None of its own, since no rule can reach that state now.
