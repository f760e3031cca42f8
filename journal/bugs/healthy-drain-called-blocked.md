# A healthy drain was called blocked

**Found by** a model that played a site's operator, at a real XRootD.

**How it showed.** A store was drained minutes after uploads to it. `--wait` failed with "blocked", the status warned, and the drain finished unaided.

**Cause.** The drained copy and the guard copy were both spare, and each was the other's witness. The guard copy went while it was being checked, which counted as a failure.
The task kept that failure while it waited for the heir's copy to settle. Having failed, it then left the reading to the verifier, which counted as further failures. Any failure made the drain blocked.

**Fix.** After a failure the reaper looks at the file again, and a witness that has gone is a change. A wait for settling clears a task's failures.
A wait for the verifier blocks a drain only while some reading fails.

**Cost.** One batched read for each deletion whose witness fails.

**Test.** `tests/transfers/test_healthy_drains.py`.
