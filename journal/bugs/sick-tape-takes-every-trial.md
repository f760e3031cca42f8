# One failing tape store stops recalls from another

**Found by:** an independent test of the fixes to caches and placement, by a model.

**How it showed:** While one tape store failed its reads or answered 429, another account's recall from a healthy one to the same
disk got nothing in 700 s.

**Cause:** A bug of the fix that ends recalls for a stalled destination. A source's failures make the destination count as
stalled, and the first tape store then takes every trial.

**Fix:** **Open.** None has been tried yet.

**Cost:** None.

**Test:** `known/after_movers/sick-tape-takes-every-trial.py`, an expected failure.
