# Changing `oidc.issuer` locked out the last administrator

**Found by** a model, as a lead from reading, and shown on real processes by an independent test of the fixes to groups, by another.

**How it showed.** Root's only member was at an issuer. `PUT /v1/settings` dropped that issuer, and nobody could set it again.

**Cause.** [The guard](last-administrator-can-be-locked-out.md) surrounded changes of accounts, but none of settings. Nor did it know that an audience or a scope can refuse every token.

**Fix.** It surrounds a change of any trusting `oidc` setting. A first fix missed those of a grid file, which the find's script showed. If the audience or the scope changes, only an administrator with a password counts, since nobody can tell what the issuer will give.

**Cost.** A cluster whose administrators have no password must give one a password for such a change.

**Test.** `tests/api/test_last_administrator.py`.
