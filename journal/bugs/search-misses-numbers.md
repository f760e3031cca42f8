# Searches missed numbers that were set as +1 or .5

**Found by:** an independent test of rules, by a model

**How it showed:** `charge>0` found nothing.

**Cause:** The column and the search had two definitions of a number.

**Fix:** A migration gives the column the search's.

**Cost:** The upgrade rewrites the table of metadata.

**Test:** `tests/api/test_true_answers.py`, `test_a_number_may_have_been_set_with_a_sign_or_a_bare_point`. It failed without the
fix. The reproducing script now exits with 0.
