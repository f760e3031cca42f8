# The upgrade locked out an innocent namesake of someone retired

**Fixed.** An earlier fix caused it, and no release has it.

**Found by** an independent test of the fixes to access, by a model. Both were subjects of one issuer.

**Cause.** The migration takes `NAME-SUFFIX` for a second account unless `NAME` has a member of that issuer. The retirement had removed that member.

**Fix.** A former member counts too.

**Cost.** None. A namesake of someone with only a password cannot be told from them, and the upgrade steps say so.

**Test.** `tests/catalogue/test_access_upgrade.py`, which fails without the fix.
