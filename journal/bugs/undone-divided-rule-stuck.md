# A rule with a divided dataset came back from an undo stuck for good

**Found by** an independent test of the fixes to placement, by a model.

**How it showed.** It asked for the whole dataset's quota at one store, and made no copy.

**Cause.** The undo forgot the division. It would have been made again once a copy had failed, but with no quota none was queued.

**Fix.** The [division of single datasets](kp2-rooms-add-up.md) was undone. It was in no release.

**Cost.** Such a rule stays stuck from the start, as it did before.

**Test.** None of its own, since no rule can reach that state now.
