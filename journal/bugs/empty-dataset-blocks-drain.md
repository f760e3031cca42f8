# An empty dataset's rule blocked the drain of its container's rule

**Found by** an independent test of the last fixes to drains and clocks, by a model.

**How it showed.** Both were at A, and the empty one also allowed B. The drain of A to B said, untruly, that other rules kept a copy at B.

**Cause.** Since [an earlier fix](drain-merges-with-empty-rule-beneath.md), every rule with no locks claims the stores that are left to it. Rules that have left the draining store are passed over, but only locks put a rule on that record.

**Fix.** A rule for one copy with no files goes on that record too, if the draining store was its only choice. It claims nothing while it is still there.
Nor does it if it has chosen nothing and allows that store, unless one of the two rules has been reworded.

**Cost.** None.

**Not done.** The same for a rule of several copies, or one whose datasets were at different stores. Some of its copies may be separate, so it still blocks the move.

**Test.** `tests/catalogue/test_later_data_stays_apart.py`, `test_an_empty_datasets_rule_that_shared_the_store_does_not_block_its_drain`. Seen to fail without the fix. `test_an_empty_datasets_rule_that_chose_the_destination_blocks_the_drain` shows what must stay blocked.
