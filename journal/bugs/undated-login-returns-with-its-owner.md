# At an issuer with no `auth_time`, a stolen login came back with its owner

**Fixed.**

**Found by** a model that fixed [the end of a suspension](suspensions-end-revives-stolen-login.md).

**How it showed.** A member was removed and entered again, or a dropped issuer was trusted again. A refresh token from before then worked again, unless it was ended at the issuer.

**Cause.** The thief renews at the issuer, and gets a token with the same claims as one from the owner's new sign-in. Only some revocations kept such tokens out, and entering a member ended one.

**Fix.** [Every revocation does, until an administrator lifts it](../giving-access-back.md#sign-ins-with-no-date). The command asks whether the earlier sign-ins were ended at the issuer, since after a lift nothing can tell the two apart.

**Cost.** One more command, at such issuers.

**Test.** `test_entering_a_member_again_revives_no_undated_sign_in` in `tests/api/test_ways_back_in.py`, which was an expected failure, and the two after it.
