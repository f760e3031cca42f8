# One hung data server made a whole XRootD cluster down

**Found by:** an independent test of the connectors, by a model

**How it showed:** The store was down for 99 of 110 s, with two of its three servers sound.

**Cause:** The redirector sent pings to the hung server, and nothing asked another.

**Fix:** At a redirector, a ping that has no answer yet is sent again, up to eight times, and the first answer counts.

**Cost:** More pings at a cluster that is over 125 ms away. Copies and checks that are sent to the hung server still wait for their
time-outs.

**Test:** `tests/drivers/test_redirector_limits.py`, `test_a_cluster_answers_pings_while_any_of_its_servers_does`. It failed without
the fix, and the reproducing script no longer shows the bug.
