# Recalls ignored a site's limit on a request's size

**Fixed.**

**Found by:** an independent test against imitations of sites, by a model

**How it showed:** A tape that took 200 files a request refused thousands of requests for 2,100 witnesses.

**Cause:** Each request gathered up to 500 files again.

**Fix:** After a 413 the driver halves what it asks of that store for an hour, for stagings and for localities. The refusal is held against nobody.

**Cost:** Each process learns the limit by itself. Only the status 413 is understood.

**Test:** `tests/transfers/test_troubled_sites.py`, `test_requests_shrink_to_what_a_tape_store_takes`.
