# A claim by name awaited only the latest of its unchecked paths

**Found by** a reading of the claims, by a model.

**How it showed.** Two jobs had written, one an edit with the same adler32, and neither path could be checked at once. The editor had lost its cookie, and was told of success when the other's path passed.

**Cause.** An earlier path may be a dead try, which stays open for an hour, so none was awaited.

**Fix.** Each is awaited unless its store shows it short.

**Cost.** A look at each earlier path, in claims that could not be answered at once.

**Test.** `tests/rucio/test_tight_stores.py`, `test_a_claim_awaits_each_path_that_it_may_be_about`.
