# The third node could be made to confirm commits while etcd named the other standby

**Found by:** an independent test of failover and upgrades, by a model, as a lead from reading.

**How it showed:** Only in a test of the function. Between Patroni's rounds, any follower was named if the setting that Patroni remembered was `nobody`.
It is so after Patroni has started beside a server that did not answer yet, whatever `/sync` says. A failover before the next round could then promote a standby that lacked writes.

**Cause:** `_watch_for_a_follower` took `nobody` to mean that `/sync` names no standby.

**Fix:** It only completes a choice that Patroni left open by asking for `*`, which Patroni does after it has emptied `/sync`. Any other request ends that.

**Cost:** After such a start of Patroni, commits may wait for one more round.

**Test:** `tests/launcher/test_confirming.py`, `test_no_follower_is_named_until_patroni_has_taken_the_last_ones_name_out_of_etcd`. It failed without the fix.
It sets the state up, with stand-ins for Patroni's objects. The race was not run on a cluster.
