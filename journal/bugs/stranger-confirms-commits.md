# A receiver of WAL that is no catalogue node could confirm commits

**Found by:** an independent test of failover and upgrades, by a model, as a lead from reading.

**How it showed:** With no standby named, a site's own `pg_receivewal --synchronous` or replica was put into `synchronous_standby_names`.
Commits that neither standby had were then acknowledged, and a successor named after the loss of the primary's disk would lack them.

**Cause:** `confirming.py` took any follower of the primary's timeline, as `*` did before it.

**Fix:** Only the three nodes' names count. PostgreSQL knows a standby by name alone, so a receiver must not be given one of those.

**Cost:** None.

**Test:** `tests/launcher/test_confirming.py`, `test_a_follower_that_is_no_catalogue_node_is_never_named`, with a real server and receiver
and stand-ins for Patroni's objects. It failed without the fix. The loss itself was not run.
