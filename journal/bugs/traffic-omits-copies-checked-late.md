# Copies that land just before a store's outage are missing from the traffic report

**Open.** No fix has been tried.

**Found by** an independent test of rules, by a model.

**Harm:** wrong answer. The counts of links and activities stay too low.

**Promise:** US2 (verified copies and bytes, each copy once), US4 (only a killed process loses any).

**Takes:** one ordinary fault, one cell. The destination fails between a copy's landing and its check.

**Expected:** 24 copies in `/v1/usage/traffic`, after three outages of 3 s.

**Got:** 12 in one run and 5 in another. All 24 were verified, and no process died.

**Cause:** the next try finds the bytes and adopts them. `Copier._adopt` in `daemons/mover/copier.py` records the replica, but
never calls `Outcomes.succeeded`. The feed has `replica.copied` with the detail `adopted`.
`_copy` errs the other way: it counts a copy before `record` has accepted it.

**Repeated:** 2 of 2, and once in the recorded load (seed 107). The control (no outage) passed.
Keep the delay of the store well under 3 s. At 3 s it counts as down by itself, and the control shows the bug too.

**Test.** `tests/known/rules/traffic-omits-copies-checked-late.py`, which is expected to fail.
