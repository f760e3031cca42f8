# A second job's URL let a wrong figure in

**Fixed.**

**Found by:** an independent test of the fixes to early writes and stores' tests, by a model

**How it showed:** A second job got a URL for the name while a registration was being [compared](wrong-figure-deletes-early-write.md). The wrong figure was registered, and the good write failed its check.

**Cause:** The verdict was dropped if the name's early paths had changed at all. Only one that was taken meanwhile casts doubt on it.

**Fix:** It stands while all the paths that it judged are still there.

**Cost:** None.

**Test:** `tests/unit/test_look_before_registering.py`, one case of which failed without the fix. The find's script passes.

**Since then:** this code and its test have gone. [A write is only the source of an upload](../writes-are-sources.md).
