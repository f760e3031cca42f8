# A joint stop while the third node's Patroni was away left one machine that the next start needed

**Found by** an independent test of the fixes to failover, by a model. It was a gap in [an earlier fix](joint-stop-needs-one-machine.md).

**How it showed.** The third node's Patroni was paused until its key in etcd lapsed. The standby was then asked to stop, and the others 0.1 s later. Without the former primary the other two served nothing. No data was lost.

**Cause.** A named node left the first turn to the third only if that had Patroni's key. But it is the third's etcd member that keeps the majority. So the standby went first, its name was dropped, and the third could not be named.

**Fix.** A node counts as there if it has the key or its etcd member answers. The key is still needed, since a busy link can lose that question.

**Cost.** The primary or its standby, if stopped alone, takes 15 s longer while the third node's etcd member runs without its Patroni. The catalogue serves meanwhile.

**Test.** `test_a_third_node_whose_patroni_is_away_gets_the_first_turn_if_it_still_votes` in `tests/unit/test_stopping_in_turn.py`. The reproducing script was clean twice, with stops of 19 and 20 s.
A third node that has stepped out, or waits in its disk check, also votes without the key. Neither was run.
