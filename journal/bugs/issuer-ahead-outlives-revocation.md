# A token of an issuer whose clock was ahead outlived its revocation

**Found by:** an independent test of clients and the operator's tools, by a model, as a lead.

**How it showed:** A token dated 50 s ahead was accepted before a revocation, and after it.

**Cause:** Up to 60 s of skew were allowed for at sign-in, and none in the comparison with the revocation.

**Fix:** A token counts as issued 60 s before its `iat`.

**Cost:** After a suspension, a restore or `account revoke`, a person needs a token from over a minute later.

**Test:** `api/test_taking_access_away.py`, `test_a_token_of_an_issuer_whose_clock_is_ahead_is_revoked_too`, which failed without
the fix. The other tests' tokens are now dated 60 s ahead, the worst case.

The script of [minted-token-outlives-revocation](minted-token-outlives-revocation.md) now stops after its first round, since it signs in again at once.
