# A rebalance whose answer was lost moved its amount again

**Found by:** Reading the route, after [the outside check](../outside-check.md) had recorded repeated tries of it. No release had it.

**How it showed:** A client repeated `{bytes}` with the same call after the first try's moves had ended. As much again left the store. If too little was left, it was told that nothing had changed.

**Cause:** Only an unfinished rebalance counted towards a repeat.

**Fix:** Each step notes its moves under the call, as a retirement does. A later try counts and lists them.

**Test:** `transfers/test_steering.py`, `test_a_later_try_of_a_rebalance_that_has_ended_moves_nothing_more`. It failed without the fix.
