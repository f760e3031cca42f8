# A restore of several cells listed untouched lifetimes as lost, and a second called them off

**Found by** an independent test of the upgrade from 0.4, by a model.

**How it showed.** Spread datasets had lifetimes. A restore listed them as lost, and another said that they had been spared.

**Cause.** Mending took each deadline from the part that had come furthest. Two conversions between clocks moved it by a millisecond or more, and the comparison is exact.

**Fix.** The home keeps its own deadline if the part has the same order, or the same version of the rule, and theirs is within a minute.

**Cost.** Three more statements for each page of spread collections. A rule whose clauses have lifetimes of their own still takes the part's dates.

**Test.** `tests/cells/test_mending.py`, `test_a_home_keeps_exactly_the_deadlines_that_nobody_has_changed`.

**Tried or weighed.** A tolerance in the comparison, which would overlook a small extension.
