# An activity with a name of over 200 characters showed no traffic

**Fixed.**

**Found by** a model that tried odd names on a running cluster.

**Cause.** The name was cut when it was counted, and not when it was asked for.

**Fix.** It is cut in both.

**Test.** `test_an_activity_with_a_long_name_is_found_by_that_name` in `tests/rucio/test_accounting.py`.
