# A catalogue that was known to be behind let revoked people in

**Found by** a model that tested release 0.6.

**How it showed.** A suspended account, a revoked token and an old password all worked.

**Cause.** The doubt paused only deletion.

**Fix.** The transaction that finds it behind revokes every token and withdraws root's password. No identity but root's then signs in, and that only with a new password.

**Cost.** A failover of a site's own server that loses one commit is an outage until the operator acts.

**Test.** `tests/launcher/test_old_disks.py`
