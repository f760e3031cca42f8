# A request to hand over to the third node kept the catalogue down

**Found by:** an independent test of failover and upgrades, by a model.

**How it showed:** A switchover was planned for the next day, the standbys changed roles, and the primary died. Nobody was promoted, even after it had returned.
`patronictl failover` to the third node did the same with no fault, as the primary stepped down for it.

**Cause:** While etcd has a `/failover` key, Patroni's nodes defer to its candidate, whatever its date. Only a leader removes the key, and Kestrel lets no node lead that `/sync` does not name.

**Fix:** In `patient_patroni.py`, the race ignores a request whose candidate is not named, and the winner removes it. A primary counts only named nodes as candidates, so it refuses the request and stays.

**Cost:** None.

**Test:** `tests/launcher/test_failover.py`, `test_a_request_to_hand_over_to_the_spare_stops_neither_the_primary_nor_a_failover`. The reproducing script is clean both ways.

**What failed:** `Cluster._replace`, since Patroni's class gives `len` another meaning. The reproducing script showed that the bug was still there.
