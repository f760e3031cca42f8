# A cache whose disk is full stops evicting

**Found by:** an independent test of the fixes to caches and placement, by a model.

**How it showed:** At a stand-in for XRootD, eviction stopped after 30 to 36 of 60 replicas, and copies were refused every 2 s
while all was said to be well.

**Cause:** Each refusal leaves a short leftover, whose task counts as room on its way with the file's whole size.

**Fix:** **Open.** None has been tried yet.

**Cost:** None.

**Test:** `known/after_movers/refused-copies-count-as-room.py`, an expected failure.
