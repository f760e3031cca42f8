# A drain merged with the copy of a rule that was stuck in another drain

**Found by** a model that tested 0.6.

**How it showed.** Two rules kept a file at C and E. The second was moved to D, which was then drained. A drain of C to E left one copy.

**Cause.** `making_way.being_vacated` left out the stores of a rule that was stuck in a drain, so that two such could not wait for each other.

**Fix.** The exception is gone from that bar. A first try also took it from the test of whether a way is being made, so a stuck rule's own old copy kept others from making way for it. Two rules that wait for each other lose nothing, and each says that the other's copy is in its way.

**Cost.** An operator must give such a pair another heir.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_nor_one_that_a_rule_keeps_while_it_is_stuck_in_another_drain`.
