# A slow, busy or removed guard store held an upload up until it had settled

**Found by:** an independent test of quick uploads, by a model

**How it showed:** On a running cluster, an upload was still pending after 40 s while its guard store was slow or busy and another was idle. In the test, the verifier failed with a `KeyError` at each look once the guard store had been removed.

**Cause:** A copy that had begun was waited for without limit. An attempt's record named its guard stores, which nothing kept from being removed.

**Fix:** A copy that has begun has the time to begin and a second for each megabyte, three times as long with each guard. Removed stores are passed over.

**Test:** `tests/transfers/test_second_sites.py`, `test_a_guard_copy_that_has_begun_and_does_not_end_is_passed_over` and `test_a_guard_store_that_is_removed_holds_up_no_upload`. Both failed without the fix.
