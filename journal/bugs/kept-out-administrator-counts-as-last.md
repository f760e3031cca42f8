# An administrator whom a revocation kept out counted as the last one

**Found by** an independent test of the fixes to rules and sign-in, by a model.

**How it showed.** At an issuer with no `auth_time`, an administrator's account was suspended and reopened, and root's password was then removed. Nobody could sign in to lift the revocation. So it was if the last administrator revoked her own account's tokens.

**Cause.** The guard ignored revocations that stand, which [a suspension's end](suspensions-end-revives-stolen-login.md) now leaves too. Revoking had no guard.

**Fix.** The guard ranks the administrators' ways in, and refuses a change that leaves only those under a standing revocation. Where only such were left before, it still keeps the last of them.
Revoking is guarded too, unless the caller's token has `auth_time`, which shows that she can return.

**Cost.** The catalogue does not know which issuers give `auth_time`, so the refusal can be needless, as for a token that was exchanged for one of Kestrel's. It names the command that clears it. A revocation waits for a change of accounts that is under way.

**Test.** `tests/api/test_kept_out_administrator.py`, which failed without the fix.
