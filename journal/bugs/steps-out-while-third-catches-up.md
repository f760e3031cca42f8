# A primary steps out for two nodes that cannot commit, if the third is catching up

**Open.** No fix has been tried. It is a gap in [an earlier fix](steps-out-for-pair-that-cannot-commit.md).

**Found by** an independent test of the fixes to failover, by a model.

**How it showed.** The third node returned 150 MB behind on a link of 4 Mbit/s. The primary's port was then closed to both others for 9 s. Writes resumed 19 to 24 s after that had ended, in 6 of 6 rounds, and the former primary sat out its whole 15 s.
With the third node in step they resumed within 2 s. Before [the closed port's fix](closed-port-keeps-lead.md), there was no failover, and they resumed within 1.2 s. No data was lost.

**Cause.** `ha/node_reports.py` takes a WAL receiver that is `streaming` for one that replicates, which holds during a catch-up too. So `ha/stepping_out.py` takes the other two to manage, though the third cannot confirm a commit.
Nor does `has_cause_to_complain` in `decisions/fitness.py` look at the third node's position.

**What may mend it.** The reports have each node's position. End the rest once the two have been far apart, or no standby has been named, for some seconds. A fault that lasts does need the step-out.

**Test.** `tests/known/failover/steps-out-while-third-catches-up.py`, an expected failure. It needs root.
