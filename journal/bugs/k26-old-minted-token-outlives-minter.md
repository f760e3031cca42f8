# Tokens that were minted under 0.1 did not end with their minter's right

**Fixed.**

**Found by** a reading of the upgrade steps, by a model. They admitted it.

**Cause.** 0.1 recorded no minter, so nothing could tie the token to a right.

**Fix.** The upgrade revokes every minted token whose minter is unknown.

**Cost.** Those robots need new tokens.

**Rejected.** Tying them to today's administrators: the minter may have lost the right already.

**Test.** `tests/catalogue/test_access_upgrade.py`.
