# A forgotten stage request pinned a tape's buffer for hours

**Found by:** an independent test of storage and transfers, by a model

**How it showed:** A rule was removed while its tape store or its mover was away. Later recalls hung.

**Cause:** A request's id was kept only in memory and with its task. The verifier's were only in memory.

**Fix:** `stage_requests` has each request until its store has ended it. Movers and verifiers sweep it for their own that are done
with, and for those of workers that are gone.

**Cost:** A table, a write at each request's end, and a read every 5 s where there is tape. A dead mover's request is ended after some
10 s, even if no successor has made its own yet.

**Test:** `tests/transfers/test_pins.py`, `test_the_request_of_a_rule_that_was_removed_meanwhile_is_ended` and
`test_a_mover_ends_the_request_of_a_verifier_that_is_gone`. It failed without the fix, and the reproducing script no longer shows the bug.
