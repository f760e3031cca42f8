# `is_new=false` acted as true

**Found by:** an independent test of rules, by a model

**How it showed:** A removed rule was made again.

**Cause:** Any text counted as true.

**Fix:** The value is read as a flag, and refused if it is none.

**Cost:** None.

**Test:** `tests/api/test_true_answers.py`, `test_false_as_text_does_not_offer_a_dataset_to_the_subscriptions_anew`. It failed
without the fix. The reproducing script now exits with 0.
