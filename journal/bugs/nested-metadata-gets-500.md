# Deeply nested metadata got a 500

**Found by** an independent test of limits, by a model.

**How it showed.** A value of 959 to 975 brackets within each other got "an error of its own".

**Cause.** It was decoded near the top of the stack, and encoded again from deeper down.

**Fix.** That is a refusal too.

**Cost.** None.

**Test.** `tests/api/test_odd_filters.py`: `test_a_deeply_nested_value_is_refused_or_can_be_read_again`.
