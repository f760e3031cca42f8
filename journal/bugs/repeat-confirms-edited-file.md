# `rucio upload` of an edit with the same adler32 succeeds, and is deleted

**Fixed.**

**Found by:** an independent test of uploads, by a model

**How it showed:** At tape the repeat exited with 0, and the name kept the old bytes.

**Cause:** An upload to a store that had the file was called unneeded before its MD5 was read, and its claim passed on the earlier replica.

**Fix:** It is read first, and its claim waits for that and is judged by it. [The design](../claims-by-name.md) has the rest.

**Cost:** A needless repeat is read once.

**Test:** `tests/rucio/test_own_bytes.py`, `test_a_repeat_at_tape_succeeds_only_with_the_same_bytes`. It failed without the fix.
