# A member at an issuer that was not trusted counted as the last administrator

**Found by** an independent test of the fixes to rules, by a model.

**How it showed.** With a mistyped issuer, the last password could be removed.

**Cause.** The check asked only whether the member had an issuer.

**Fix.** It must be in `oidc.issuer`. Changing that setting is still not guarded.

**Cost.** An issuer must be trusted in an earlier change than the one that relies on it.

**Test.** `tests/catalogue/test_stale_grid_files.py`, `test_a_member_counts_as_an_administrator_only_at_an_issuer_that_is_trusted`.
