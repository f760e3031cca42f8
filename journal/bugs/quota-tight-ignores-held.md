# `quota_tight` ignored held bytes

**Found by:** a review of the fixes to uploads and quota, by a model

**How it showed:** By reading: an account could be refused every upload with no notice.

**Cause:** The survey read only locks and reservations.

**Fix:** It reads held bytes too.

**Cost:** None.

**Test:** `tests/catalogue/test_what_is_paid.py`, `test_the_survey_of_quotas_counts_what_is_held`. It failed without the fix.
