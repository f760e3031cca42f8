# A subscription to existing data took a dataset that was being erased

**Found by** a model that tested 0.6.

**How it showed.** The erasure waited for good, and the data was copied to tape, though its owner had been given a date.

**Cause.** `match_existing` did not look at erasures.

**Fix.** It passes over a collection whose erasure has begun. An undo or a lapse offers it to the subscriptions again.

**Cost.** One statement for each page that has matches, and one for each undo.

**Test.** `tests/catalogue/test_what_keeps_and_takes.py`, `test_a_subscription_to_existing_data_passes_over_what_is_being_erased`.
