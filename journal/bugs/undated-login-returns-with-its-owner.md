# At an issuer with no `auth_time`, a stolen login comes back with its owner

**Known issue (loss).** At an issuer that gives no [`auth_time`](../../docs/access.md), a stolen refresh token that was not ended there works again once its owner is let in again.

**Open.**

**Found by** a model that fixed [the end of a suspension](suspensions-end-revives-stolen-login.md).

**How it shows.** A member is removed and entered again, a dropped issuer is trusted again, or a revocation is lifted. A refresh token from before then works again, unless it was ended at the issuer.

**Cause.** The thief renews at the issuer, and gets a token with the same claims as one from the owner's new sign-in. Whatever accepts the one accepts the other.

**Weighed.** Accepting only tokens that Kestrel has itself fetched, for a sign-in since the revocation. Each renewal would be a write, and whoever gets tokens from another program, as a robot does, would stay out for good. Not built.

**Test.** `test_entering_a_member_again_revives_no_undated_sign_in` in `tests/api/test_ways_back_in.py` is expected to fail.
