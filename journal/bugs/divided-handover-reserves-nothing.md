# A rule with a divided dataset was handed over with no quota reserved

**Found by** an independent test of the fixes to placement, by a model.

**How it showed.** The new account spent the same quota on another rule, and the first was stuck.

**Cause.** Plans left divided datasets to the evaluator, so their quota was only checked.

**Fix.** The [division of single datasets](kp2-rooms-add-up.md) was undone. It was in no release.

**Cost.** Such a rule stays stuck from the start, as it did before.

**Test.** None of its own, since no rule can reach that state now.
