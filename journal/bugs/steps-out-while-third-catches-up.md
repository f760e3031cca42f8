# A primary steps out for two nodes that cannot commit, if the third is catching up

**Fixed.** It was a gap in [an earlier fix](steps-out-for-pair-that-cannot-commit.md).

**Found by** an independent test of the fixes to failover, by a model.

**How it showed.** The third node returned 150 MB behind on a link of 4 Mbit/s. The primary's port was then closed to both others for 9 s. Writes resumed 19 to 24 s after that had ended, in 6 of 6 rounds, and the former primary sat out its whole 15 s.
With the third node in step they resumed within 2 s. Before [the closed port's fix](closed-port-keeps-lead.md), there was no failover, and they resumed within 1.2 s. No data was lost.

**Cause.** `ha/node_reports.py` takes a WAL receiver that is `streaming` for one that replicates, which holds during a catch-up too. So `ha/stepping_out.py` takes the other two to manage, though the third cannot confirm a commit.
Nor does `has_cause_to_complain` in `decisions/nodes/fitness.py` look at the third node's position.

**Tried first.** The former primary ends its rest as soon as it sees that the third is far behind. It stepped in after 2 s, but writes still waited for 34 s on a busy machine: its crash recovery,
rewind and replay are the cost, not the rest. That change stays, for step-outs with other reasons.

**Fix.** While the synchronous standby gets no WAL, a third node that is behind streams from it (`ha/relaying.py`). It then counts as fed, so the primary stays until a failover could bring a commit.
Writes resumed 0.3 s after the fault. With a fault that lasted, and 141 MB to fetch at 24 Mbit/s, the primary was replaced and writes resumed after 77 s. Each was run once.

**Not chosen.** No complaint while the third node is far behind: with nothing to feed it, the primary would never be replaced. A longer wait only moves the bug to longer faults.

**Test.** `test_a_third_node_that_is_behind_catches_up_from_the_standby_while_the_primary_feeds_neither` in `tests/launcher/test_sick_node.py`.
