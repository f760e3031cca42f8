# Copies within a store ignored its limits

**Status:** fixed: such copies have [slots of their own](../rotten-witness.md#slots-for-copies-within-a-store). The tests are in `tests/transfers/test_witnesses.py`. The rest is as of before that.

**Found by:** an independent test of storage, by a model

**How it showed:** 28 copies at once, at a store whose limits were 2.

**Cause:** Each verifier and reaper allowed itself 100.

**Fix:** Each now takes at most half of the smaller limit, and at least one. **This is partly open:** the share is not taken off
the movers', nor divided among several verifiers or reapers, so together they can still pass the limit. That needs slots that all
three kinds of process borrow from the catalogue, and was not tried. The copies of uploads are outside the limits, as uploads are.

**Cost:** Large files are read more slowly at a store with limits below 200.

**Test:** `tests/transfers/test_upload_copies.py`, `test_copies_that_read_replicas_keep_within_their_stores_limits`. It failed
without the fix. A copy of its script that first waits until the uploads' own paths are gone exited 0 afterwards. Its case of four
processes is marked as expected to fail.
