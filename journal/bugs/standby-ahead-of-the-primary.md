# A standby showed commits that the primary still hid

**Found by** a model that tested 0.6, as `revoked-token-lives-on-after-primary-pause` and `shown-file-vanishes-after-primary-pause`.

**How it showed.** The primary paused for 0.6 s amid a revocation, and the token worked on for good. A look-up showed a new file, and a later query got 404.

**Cause.** After 60 ms of silence the standby answered, with a commit whose process at the primary had not yet woken. The API emptied its cache of tokens on the standby's word, and filled it again on the primary's.

**Fix.** A standby answers [only once the primary is gone](../look-ups-in-a-failover.md#only-once-the-primary-is-gone).

**Cost.** Look-ups wait for the promotion if the primary is frozen or cut off. After a kill, each batch costs one more statement and one refused connection.

**Test.** `test_no_standby_answers_for_a_primary_that_is_only_paused` in `tests/launcher/test_callers.py`. Three tests there that paused the primary now kill it.
