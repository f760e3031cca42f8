# Commits waited for a standby that lagged, beside one that was in step

**Found by:** an independent test of failover and upgrades, by a model.

**How it showed:** The third node was 400 MB behind on a slow link. `kestrel restart` of the synchronous standby did not wait for it, so it got that role, and kept it for 80 s without a write.
A slow link at the synchronous standby stalled writes again and again in the same way.

**Cause:** "Streaming" was taken for "in step". And Patroni keeps its synchronous standby for as long as that is connected.

**Fix:** A standby is in step only once it has what the primary had at the look before. And one that lacks WAL which the other has had for 5 s loses its precedence,
so Patroni changes to the other by its usual steps, which empty `/sync` first.

**Cost:** `kestrel restart`, and `kestrel up --ha`, wait for a standby that lags. Each change leaves about 2 s in which nothing can fail over. A stall of under 5 s causes no change.

**Test:** `tests/unit/test_in_step.py`, and `test_a_synchronous_standby_that_lags_loses_its_precedence` in `tests/launcher/test_confirming.py`. The reproducing script is clean.

**Not chosen:** `maximum_lag_on_syncnode`. It counts bytes, which one large commit exceeds on a quick link, and a slow link's stalls do not.
