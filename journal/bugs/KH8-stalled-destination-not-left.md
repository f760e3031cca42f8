# A rule never left a store that answered and took no bytes

**Found by** a test of the admitted bug KH8, by a model.

**How it showed.** A rule for one copy at B or C stayed STUCK at B, whose data path had stopped while its pings answered, long past `transfer.relocate_after`.

**Cause.** A copy that stalls may be either end's fault, and such a failure was always put down to the source. A rule leaves only a destination that is blamed, and a breaker needs two different peers.

**Fix.** Once such a copy is stuck, the mover asks the source for [the whole file](failing-source-moves-rule.md). If it comes, the two ends are blamed in turn: the source so that another is tried, and the destination so that
the rule leaves. Breakers get no new evidence, since the link between them may be what fails.

**Cost.** Only part of the time counts against the destination, so the rule leaves after two or more times `transfer.relocate_after`. The explanation names each end in turn.

**Test.** `tests/transfers/test_sick_parts.py`, `test_a_rule_leaves_a_store_that_answers_and_moves_no_bytes`. Its destination was seen to fail without the fix; a source was always left.
`test_a_destination_is_not_blamed_for_a_source_that_moves_no_bytes` guards the other side.
