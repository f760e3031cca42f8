# An empty dataset's rule blocked the drain of its container's rule

**Open.** No fix has been tried.

**Found by** an independent test of the last fixes to drains and clocks, by a model.

**How it showed.** Both were at A, and the empty one also allowed B. The drain of A to B said, untruly, that other rules kept a copy at B.

**Cause.** Since [an earlier fix](drain-merges-with-empty-rule-beneath.md), every rule with no locks claims the stores that are left to it. Rules that have left the draining store are passed over, but only locks put a rule on that record. Recording an empty rule's departure may mend it. That fix stays, since its bug lost a copy in silence.

**Test.** `test_an_empty_datasets_rule_that_shared_the_store_does_not_block_its_drain` in `tests/catalogue/test_later_data_stays_apart.py` is expected to fail.
