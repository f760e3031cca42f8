# A listing waited a minute for a hung server

**Found by:** an independent test of the clients, by a model

**How it showed:** The second URL was tried after 60 s.

**Cause:** The body's patience was also the head's.

**Fix:** The head gets 10 s, as any call's does. `kestrel register` keeps its ten minutes, since behind a proxy nothing shows that
a check is still running.

**Cost:** None.

**Test:** `tests/cli/test_transport.py`, `test_a_listing_does_not_wait_for_its_head_as_long_as_for_its_body`. It failed without
the fix. The reproducing script now exits with 0.
