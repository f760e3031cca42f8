# An early write that fitted its store was deleted, since it was written twice

**Fixed.**

**Found by:** an independent test of the last fixes to uploads, by a model

**How it showed:** A file of 2 MB was written twice with `--no-register` to a store of 3 MB. Its registration was refused for room, and both writes were deleted at once.

**Cause:** [A fix](refused-early-writes-stay-past-capacity.md) took a refusal for room for proof that the file cannot fit. But each try takes room.

**Fix:** Such a refusal is like any other: the bytes stay for a day, and the registration can be repeated. It is still refused while the store has no room for both writes, which do lie there.

**Cost:** A full store keeps refused writes for a day, as in 0.4.

**Test:** `test_it_is_kept_for_a_day_after_a_refusal_and_can_still_be_registered`, with a full store. It failed before.
