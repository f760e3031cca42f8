# Two primaries committed for a second, and acknowledged writes were lost

**Found by:** the fault test, with the new seed 28101, on a machine with four times as much work as cores

**How it showed:** Datasets, tokens, a detachment and the starts of uploads were acknowledged, and were gone after a failover. It followed the
fault `stale primary`, which the test has long had. One upload's bytes were later deleted as nobody's, which showed as a breach of P4.

**Cause:** The watchdog ends a lease by deleting the leader's key. The old primary's Patroni woke, still had that key in its cache, and found no
standby. So it took the standby's name out of `/sync`, and let any node confirm commits, which the third node did. That is safe only if the standby can no
longer be promoted. But Patroni looks at `/sync` before it races for the lease. The standby won it 0.1 s later, read `/sync` again, and replaced it
without looking at what it said. The race is not narrow: before it takes the lease, a standby waits for the old primary's answer.

**Fix:** `patient_patroni.py` promotes a standby only if the `/sync` that it is about to replace names it. Otherwise it gives the lease back.
Both sides change that key only if it is as they read it, so one of them always loses.

**Cost:** None in an ordinary failover. In this race the old primary goes on, or the catalogue waits for it.
`patronictl failover` can no longer force the third node to lead.

**Test:** `tests/launcher/test_failover.py`, `test_a_standby_that_gets_the_lease_is_not_promoted_unless_it_is_named`. It failed without the fix.
It forces the state that the race ends in, and not the race.
