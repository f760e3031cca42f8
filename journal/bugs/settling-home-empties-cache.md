# A cache that needed room for one file deleted all that it held, if the other copies were still settling

**Found by:** an independent test of the fixes to the mover, by a model

**How it showed:** A full cache of 40 files, just copied home, and a rule for one more. All 40 were deleted when the settling ended.

**Cause:** A deletion that was put off for over 2 minutes did not count as room, and one that waits for a settling blames no store, so
nothing braked. Each request for room gave up the next replica.

**Fix:** A deletion that waits for its witness to settle counts as room, however long that takes.

**Cost:** The copy waits for that settling, 10 minutes by default, even if a more recently used replica could go at once.

**Test:** `tests/transfers/test_cache_room.py`, `test_a_deletion_that_waits_for_its_witness_to_settle_is_room`.
