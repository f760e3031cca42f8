# A deeply nested filter broke the list of subscriptions

**Found by** a model, while looking for others like `nested-metadata-gets-500`.

**How it showed.** A filter with about 950 brackets within each other was accepted, and `GET /subscriptions` then got a 500.

**Cause.** It is read again from deeper in the stack than it was written.

**Fix.** A filter may have 100 levels.

**Cost.** None.

**Test.** `tests/api/test_odd_filters.py`: `test_a_deeply_nested_value_is_refused_or_can_be_read_again`.
