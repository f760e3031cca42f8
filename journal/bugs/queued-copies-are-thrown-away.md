# Copies that wait their turn at a StoRM are called off as if they hung, so two fifths of the bytes arrive whole and are thrown away, and rules get stuck blaming a sound source

**Known issue (broken promise).** Copies that wait their turn at a StoRM are called off as if they hung, so two fifths of the bytes arrive whole and are thrown away, and rules get stuck blaming a sound source.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** One rule on 400 files, from a store with 10 kB/s a stream to the dialect `storm`, which runs 25 copies from one source.

**Cause.** `decisions/scheduling/scheduler.py`, `tick` and `_holds_others_up`. A copy with no bytes in a marker after 7 s is taken to lie in a dead pool, if a later one on its lane has ended.
Markers come every 5 s, so a copy that has left the queue and is moving looks like that whenever a smaller one ends first. So does one at XRootD that needs 2 s to begin.
Each stop counts as a failure of the source. A second try is stopped after 14 s with no evidence at all, since `ready[0]` has fewer failures.
StoRM, XRootD and EOS finish the copy anyway. Its place goes to a new one, so the store's queue grows, and each leftover costs a copy of its witness.

**Test.** `tests/known/transfers/queued-copies-are-thrown-away.py`, which `make known` runs.
