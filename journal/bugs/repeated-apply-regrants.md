# The client's own repeat of `kestrel apply` gave back a right that had been taken away

**Found by** an independent test of clients and subscriptions, by a model.

**How it showed.** The first answer was lost, and another administrator took `admin` away before the repeat. Likewise a cancelled downtime came back.

**Cause.** Only a route with no answer, or one that kept its answer, knew that it had been carried out.

**Fix.** `Call.write_once` keeps the route's answer for the repeat. `apply`, downtimes, the pause of deletion, `declare-lost` and write-offs use it.

**Cost.** Those answers stay in the catalogue for a week.

**Test.** `tests/api/test_operators_changes.py`, `test_a_repeated_apply_gives_no_right_back` and `test_a_repeat_brings_back_no_downtime_or_pause`. Seen to fail without the fix. The reproducing script is clean. No test repeats `declare-lost` or a write-off.
