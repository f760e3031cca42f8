# A retirement passed over the rules that waited for approval

**Found by** a model that tested the work after release 0.6.

**How it showed.** They could then only be denied, and the heir was told nothing.

**Cause.** The handover knew nothing of `rule_requests`.

**Fix.** They go to the heir, and count among the rules. One of which the heir has the like stays, and is listed.

**Cost.** One transaction in each cell.

**Test.** `tests/catalogue/test_campaigns_and_approvals.py`
