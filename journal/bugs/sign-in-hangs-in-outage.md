# Sign-ins were held while the catalogue was silent

**Found by:** an independent test of the API, by a model

**How it showed:** They got 503 after 30 or 60 s.

**Cause:** Public routes were not entered among the calls that an outage turns away.

**Fix:** Those that check a password are.

**Cost:** None.

**Test:** `tests/api/test_holding_room.py`, `test_a_sign_in_is_refused_at_once_while_the_catalogue_cannot_commit`. It failed
without the fix. The reproducing script now exits with 0.
