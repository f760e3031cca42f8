# A rule that waits for closed stores passed over an open one

**Found by** a model that tested 0.6.

**How it showed.** With `ignore_availability`, two copies of `B|C|D` went to the closed C and D for 12 of 30 rules, and none was made.

**Cause.** Once the open stores were too few, the closed ones ranked like any other.

**Fix.** `Placer._waits` ranks them behind every open store, and before the preference for different sites.

**Cost.** Such a rule may have two copies at one site. It still waits for the closed store that it chose, even if another opens first.

**Test.** `tests/catalogue/test_number_of_tapes.py`, `test_a_rule_that_waits_for_closed_stores_takes_each_open_one_first`.
