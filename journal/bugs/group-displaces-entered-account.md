# A group changed the account that a robot acted as

**Found by:** an independent test of the login, by a model

**How it showed:** An identity that was entered in a service or group account acted as a new personal account once one of its groups gave those.

**Cause:** The personal account was always marked as preferred.

**Fix:** It is preferred only for someone who was not entered anywhere by hand.

**Test:** `tests/catalogue/test_enrolment.py`, `test_someone_who_was_entered_by_hand_goes_on_acting_as_that_account`. It failed without the fix.
