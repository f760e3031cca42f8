# A rule that was stated while a drain began was OK, and never announced

**Found by** an independent check of a record against every promise, by a model, as a lead; it was then traced by reading.

**How it showed.** A subscription's rule on an empty container had no `rule.ok` 100 s after it was met.

**Cause.** A rule is pending until the sweep after a change to a store has passed it. The sweep read a page, worked on it, and then had only that page's rules looked at again. One that was stated in between had been seen as pending, and was never looked at again.

**Fix.** The sweep reads the range once more as it passes it, while no announcer runs.

**Cost.** One more read for each page, and a wait for the announcer's transaction.

**Test.** `tests/cells/test_placing_parts.py`, `test_a_rule_that_is_stated_while_a_drains_sweep_is_under_way_is_announced`.
