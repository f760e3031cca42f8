# A primary steps out for two nodes that cannot commit, if the third is catching up

**Open.** Fixes were weighed on paper, and none was run. It is a gap in [an earlier fix](steps-out-for-pair-that-cannot-commit.md).

**Found by** an independent test of the fixes to failover, by a model.

**How it showed.** The third node returned 150 MB behind on a link of 4 Mbit/s. The primary's port was then closed to both others for 9 s. Writes resumed 19 to 24 s after that had ended, in 6 of 6 rounds, and the former primary sat out its whole 15 s.
With the third node in step they resumed within 2 s. Before [the closed port's fix](closed-port-keeps-lead.md), there was no failover, and they resumed within 1.2 s. No data was lost.

**Cause.** `ha/node_reports.py` takes a WAL receiver that is `streaming` for one that replicates, which holds during a catch-up too. So `ha/stepping_out.py` takes the other two to manage, though the third cannot confirm a commit.
Nor does `has_cause_to_complain` in `decisions/fitness.py` look at the third node's position.

**What may mend it.** The reports have each node's position. End the rest once the two have been far apart, or no standby has been named, for some seconds. A fault that lasts does need the step-out.

**Weighed, and left.** Only a change that makes the primary stay was wanted.
- No complaint while the third node is far behind. If the fault lasts, nothing feeds that node, so it stays behind and the primary is never replaced. That trades 20 s for an outage without end.
- A longer wait before such a complaint counts. It only moves the bug to faults a little longer, and delays each failover that is needed.
- Ending the rest early, as above. It does not keep the primary. It brings its rewind forward, onto a new primary that is feeding a slow link, and needs fault runs of its own.

**Test.** `tests/known/failover/steps-out-while-third-catches-up.py`, an expected failure. It needs root.
