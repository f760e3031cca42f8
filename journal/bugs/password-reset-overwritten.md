# A password reset was overwritten by a change that had proved the old password

**Found by:** an independent test of the API, by a model

**How it showed:** After an acknowledged reset, the intruder's new password signed in and the administrator's did not.

**Cause:** The old password was checked, and the new one written later with no condition.

**Fix:** The change commits only if the hash that was proved is still there, and its token has not been revoked.

**Cost:** None.

**Test:** `tests/api/test_taking_access_away.py`, `test_a_reset_is_not_overwritten_by_a_change_that_proved_the_old_password`. It
failed without the fix. The reproducing script now exits with 0.
