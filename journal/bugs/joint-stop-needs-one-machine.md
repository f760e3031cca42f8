# A joint stop while the third node caught up left one machine that the next start needed

**Found by** an independent test of the fixes to failover, by a model. The fix for [stops that overlap](overlapping-stops-need-one-machine.md) bred it.

**How it showed.** All three were stopped together while the third node was 100 MB behind on a slow link. The stop took 75 s, and without the former primary the other two served nothing. No data was lost.

**Cause.** A named node could take the first turn. The others kept etcd's majority for it, so its name was dropped, and the third node was not fit to be named.

**Fix.** A named node waits before it notes that it is leaving: for 2 s, or for up to 15 s while the third node is not in step. It does so only while all three [are there](joint-stop-with-third-patroni-away.md) and none has such a note. So the third goes first, and the other two stop with no change to `/sync`.
The order of the notes still decides alone, so two nodes never both take themselves to be first.

**Cost.** The primary or its standby, if stopped alone, takes 2 s longer, or 15 s if the third node lags or has just died. The catalogue serves meanwhile.

**Test.** `test_a_named_node_leaves_the_first_turn_to_the_third_and_for_longer_if_that_lags` in `tests/unit/test_stopping_in_turn.py`. The reproducing script was clean twice in each form, and as often with 6 s between the stops. They took 12 to 22 s.

**Tried, and failed.** To wait only while the third node's etcd member answers. With 6 s between the stops, the primary went after 2 s all the same, probably because the busy link lost that question. Patroni's keys in etcd are asked now.

**What is left.** A named node that is asked to stop over 15 s before a third that still lags leaves only one node that may lead, as any stop of it alone would.
