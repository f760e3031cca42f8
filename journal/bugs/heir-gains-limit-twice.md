# An heir gained a leaver's limit twice

**Found by** a model that read the code.

**How it showed.** The leaver kept a rule, and was retired to one heir, to another, and to the first again.

**Cause.** A limit remembered only its last heir.

**Fix.** It remembers all.

**Cost.** None.

**Test.** `tests/catalogue/test_leaving_for_good.py`, `test_no_heir_gains_a_limit_twice_whoever_was_tried_in_between`. It failed without the
fix.
