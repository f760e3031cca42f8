# Refused early writes stayed for a day at a full cache, and not at other stores

**No longer a bug of its own.**

**Found by:** an independent test of the last fixes to uploads, by a model

**How it showed:** Four refused tries of `--register-after-upload` left 8 MB at a cache of 3 MB for a day, where the manual then said that they go at once.

**Cause:** [The fix](refused-early-writes-stay-past-capacity.md) did not take a cache's refusal for one for room.

**Outcome:** Deleting at once [did harm](second-try-deletes-early-write-that-fits.md) and was undone, so they now stay for a day at every store. That they have no payer meanwhile is [an open bug](unregistered-bytes-stay-unpaid.md), with its test.
