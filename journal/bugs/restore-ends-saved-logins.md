# A restore past a change of the issuers ended every saved login

**Fixed.** An earlier fix caused it, and no release has it.

**Found by** an independent test of the fixes to access, by a model. Nobody had dropped that issuer.

**Cause.** The restore switches the issuers off, which counted as dropping them.

**Fix.** That revokes nothing. A real drop is among the revocations that are carried over. With no replaced catalogue, sign-ins still end, since any may have been revoked.

**Cost.** None.

**Test.** `test_what_a_restore_only_withheld_is_not_revoked_at_a_later_moment` in `tests/catalogue/test_enrolment.py`, which fails without the fix.
