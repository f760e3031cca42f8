# A stuck rule that could go on was overlooked for a minute or more

**Found by** a model that traced a failure in CI.

**How it showed.** `test_it_recovers_so_even_if_counting_it_takes_too_long_for_a_transaction` timed out once, on a busy machine.

**Cause.** The search for hopeful rules reads each account's summary, and then its rules. A rule whose walk began in between was passed over. If the walk ended before the next search, the summary was the same again, so the rule waited for its rest to end. Version 0.4 has this too. That it caused the time-out is inferred: the run kept no other evidence.

**Fix.** If the two readings disagree on which rules are at rest, the account is read again next time.

**Cost.** None.

**Test.** `tests/catalogue/test_what_is_paid.py`, `test_a_stuck_rule_whose_walk_begins_during_a_look_is_found_by_the_next`, which forces that order. It failed without the fix.
