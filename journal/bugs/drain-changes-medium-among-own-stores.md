# A drain turned a tape copy into one on disk, if the rule allowed both

**Found by** a model's reading, in an independent test of drains.

**How it showed.** A rule for `B|T` had its copy on the tape T. When T was drained, the copy went to the disk B, even if T had a tape as its heir. The reverse took a copy offline.

**Cause.** Among a rule's own stores the medium was a preference. It yielded to the wish for no heir, to a lack of quota, and to a lack of stores.

**Fix.** A copy that lies at a draining store goes only to its own medium: to one of the rule's stores, or else to an heir. Otherwise the rule is stuck, says why, and keeps the copy. [A disk copy no longer waits](disk-drain-waits-beside-its-rules-tape.md). A rebalance already kept the medium.

Other moves have [a page of their own](medium-changes-outside-drains.md).

**Cost.** Some drains wait for an operator or an owner that used to finish.

**Test.** `tests/catalogue/test_unasked_moves.py`: `test_a_drained_copy_waits_for_its_medium_though_its_rule_allows_the_other`.
