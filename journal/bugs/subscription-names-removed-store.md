# A subscription gave no rules once a store that it named was removed

**Found by:** a reading of the code, by a model

**How it showed:** After `store remove C`, "one copy at B or C" was refused for every match.

**Cause:** Its words are read again for each match, against the stores of the day.

**Fix:** A removal is noted on the subscriptions. Words that cannot be read any more are read with those stores in mind, which are
then no choice.

**Cost:** A subscription that needs that very store is still refused, and shown so.

**Test:** `tests/catalogue/test_subscriptions.py`, `test_a_subscription_outlives_a_store_that_it_names`.
The test that is named was seen to fail with the fix taken out.
