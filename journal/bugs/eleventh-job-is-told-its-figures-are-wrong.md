# With over ten jobs on one file, one was told that its right figures were wrong

**Fixed.**

**Found by:** an independent test of the fixes to early writes and stores' tests, by a model. [A fix](wrong-figure-deletes-early-write.md) had caused it.

**How it showed:** A job whose write was whole was refused with the size of another job's unfinished one. Nothing was lost.

**Cause:** The look before a registration saw only the ten newest paths of a name.

**Fix:** It looks at up to 1,000, until one may be right. With that many it has no verdict, and the upload is opened as before. Giving none from ten on [bred a bug](ten-tries-let-wrong-figure-delete.md).

**Cost:** A wrong figure is then not caught beforehand. And a registration that comes while its own write still runs is refused, where it used to wait. It can be repeated.

**Test:** `tests/unit/test_look_before_registering.py`, one case of which failed without the fix. The find's script passes.

**Since then:** this code and its test have gone. [A write is only the source of an upload](../writes-are-sources.md).
