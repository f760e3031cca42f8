# The end of a suspension revived a stolen login at an issuer with no `auth_time`

**Found by** an independent test of revocations, by a model, as a lead. The manual only warned of it.

**How it showed.** An account was suspended and made active again. A token that was renewed from the earlier sign-in then worked.

**Cause.** Such a token looks like a new sign-in, and only `account revoke` kept it out. Making an account active also lifted that, whoever did it and why.

**Fix.** When an account becomes active, its revocation and those of the people whom it shut out stand. Only `kestrel account revoke --lift` ends them. That is a call of its own, so a repeated undo lifts nothing.

**Cost.** At such an issuer, a second command after each suspension, also after a restore or a take-over that suspended everyone.

**What is left.** Whoever lets the owner in [lets the copy in too](undated-login-returns-with-its-owner.md).

**Test.** `test_if_the_issuer_does_not_date_sign_ins_a_revocation_stands_until_it_is_lifted` in `tests/api/test_ways_back_in.py`.
