# A deposed primary led again, and its successor's writes were lost

**Found by:** a model, reading [an earlier fix](standby-promoted-after-losing-its-name.md) against Patroni's source

**How it showed:** A primary's Patroni was paused, and the standby took over and acknowledged writes. It died, and its lease ended. The old primary woke,
took the lease, and the other two were rewound to it. The writes were gone.

**Cause:** Patroni lets a server that still runs as a primary take a free lease unless etcd's `/history` shows a later timeline, and it then overwrites `/sync`.
A successor writes `/history` only a second or two after its first commits, so it must die or freeze within that time. The earlier fix left running primaries out.

**Fix:** No node races for the lease, or leads with it, unless `/sync` names it. A successor names itself there before it is promoted.

**Cost:** If a standby dies between naming itself and its promotion, the old primary steps down too, and the catalogue waits for that standby or its replacement.

**Test:** `tests/launcher/test_failover.py`, `test_a_deposed_primary_does_not_take_over_from_a_successor_that_has_just_died`. Without the fix it failed, and
acknowledged writes were lost. It puts etcd's keys back as they are in that second, and does not race for it.
