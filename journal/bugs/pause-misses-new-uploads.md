# A pause stopped no copy of a newly uploaded file

**Found by:** [the outside check](../outside-check.md), with seed 6. No release had it.

**How it showed:** A paused rule copied files that a guard copy had saved seconds before. One that wants three copies made all three. It needs a store with a `settling`, as real ones have by default.

**Cause:** Every copy that is queued while its file settles is a repair, and repairs pass a pause.

**Fix:** As such a copy begins under a pause, `saving.cannot_wait` asks again. It goes on only if it is the one that saves the upload, or if the file has a single copy, or a bad or dead one. The others are queued as bulk work.

**Test:** `transfers/test_steering.py`, `test_a_paused_rule_makes_only_the_copy_that_saves_an_upload`. It failed without the fix.
