# An early write that fitted its store was deleted, since it was written twice

**Known issue (broken promise).** When a file is registered after its upload by Rucio's client, each of its tries needs room, even one that wrote nothing. So a nearly full store can refuse a file that fits.

**Partly fixed.**

**Found by:** an independent test of the last fixes to uploads, by a model

**How it showed:** A file of 2 MB was written twice with `--no-register` to a store of 3 MB. Its registration was refused for room, and both writes were deleted at once.

**Cause:** [A fix](refused-early-writes-stay-past-capacity.md) took a refusal for room for proof that the file cannot fit. But each try takes room.

**Fix:** Such a refusal is like any other: the bytes stay for a day, and the registration can be repeated.

**Open:** It is still refused while the store has no room for every try, even one that wrote nothing. No fix was tried, since two fixes to these paths had just bred bugs.

**Cost:** A full store keeps refused writes for a day, as in 0.4.

**Test:** `test_it_is_kept_for_a_day_after_a_refusal_and_can_still_be_registered`, with a full store. It failed before. `test_an_early_try_that_wrote_nothing_takes_no_room` is expected to fail.
