# An erasure with `dry_run` in its body was carried out

**Found by:** an independent test of the API, by a model

**How it showed:** The answer looked like a dry run's, and the data was erased.

**Cause:** A route that declared no body never looked at one.

**Fix:** Every write that declares no body decodes what it is sent as an empty object, so a field is refused by name. A query key
with two values, of which the first was taken, is refused too.

**Cost:** A program that sends needless fields to such a route now gets 400.

**Test:** `tests/scenarios/test_late_tries.py`, `test_a_dry_run_that_would_be_overlooked_is_refused`. It failed without the fix.
The reproducing script now exits with 0.
