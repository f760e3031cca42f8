# The fault test failed for lack of a spoilt replica

**Fixed.** The bug was the test's.

**Found by:** a run of CI on a busy machine, read by a model

**How it showed:** `test_no_promise_breaks_while_processes_and_machines_fail` found no breach, but had no case of P6, which it demands.

**Cause:** A story spoils a replica only after its uploads and two rules have come true. Stories that are unfinished 20 s after the run are dropped.
On 32 cores at a load of 80 to 120, three runs spoilt 7, 10 and 15 replicas, most of them after the last fault. At a load of 190 one run spoilt a single one.

**Fix:** A site that has spoilt none by the end tells that story once more, with no time limit but those of its calls, and up to five times. Dark files had such an ending already.
The faults, the load and the assertions are unchanged.

**Cost:** Such a run is up to half a minute longer.

**Test:** `tests/faults/test_endings.py`, `test_a_site_that_has_spoilt_no_replica_spoils_one`.
