# An erasure struck with no new window when its obstacle was inherited

**Found by** an independent test of deletion, by a model.

**How it showed.** It was listed as waiting for another account's dataset. Its owner inherited that, and the file went at the first date.

**Cause.** A change of owner noted nothing that restarts a window.

**Fix.** `rights_given` dates each scope and inheritance, and all of that account's windows start anew from the latest.

**Cost.** The account's other erasures end up to a window later.

**Test.** `tests/catalogue/test_windows.py`, `test_a_window_starts_anew_when_the_owner_gains_what_held_it_up`. It failed without the fix.
The reproducing script no longer shows the bug.
