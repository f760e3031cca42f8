# An early write that fitted its store was deleted, since it was written twice

**Fixed.**

**Found by:** an independent test of the last fixes to uploads, by a model

**How it showed:** A file was written twice with `--no-register` to a nearly full store. Its registration was refused for room, and both writes were deleted. Later they stayed, and it was still refused.

**Cause:** Each try was opened as an upload and took room, even one that wrote nothing.

**Fix:** [A write is only the source of an upload](../writes-are-sources.md), and only one such upload is open at a time.

**Cost:** The store needs room for the write and its copy, as one that seals by a copy does.

**Test:** `test_only_one_try_takes_room`.
