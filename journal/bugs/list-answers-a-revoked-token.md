# A list answered a token that had been revoked long before

**Found by** a model that read the lists' checks beside those of a single call. No release had it.

**How it showed.** An API process that has no calls does not ask for revocations. If a revoked token then came just
while another call made it ask, the token still got its look-up, with signed URLs. Starts and rules are checked again before they commit.

**Cause.** A call joins its list on what the process remembers. Before its work, the list asked only whether the process
was up to date by then, and not whether it had forgotten its tokens meanwhile.

**Fix.** A list skips the check of each token only if nothing was forgotten since its oldest call was read.

**Cost.** After a revocation, the calls of the lists at hand go on by themselves.

**Test.** `tests/api/test_listed_revocations.py`.
