# A rule far within its quota is refused on a very wide container

**Known issue (broken promise).** A rule on a container of [over 300,000 collections](../../docs/rules.md#limits) is refused, whatever its quota. One on over 100,000 that must leave a store is placed again with no quota reserved.

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** A rule on a container of over 300,000 collections is refused, whatever its quota. One on over 100,000 that must leave a store is placed again with no quota reserved.

**Cause.** A rule is planned in one transaction, whose size `policy/planning.py` bounds.

**Built, and left out.** The rule was accepted unplanned, and left to the evaluator, as after an undo. The test below then passed.
But a rule that needed 400 bytes was accepted under a limit of 150, since nothing was counted or reserved. That wrong answer is worse than the refusal.
What is left is to sum the container outside the transaction, as `revision.replace_counted` counts files, and a reservation that needs no placement for each dataset.

**Test.** `tests/known/test_one_catalogue.py`: `test_a_rule_within_its_quota_is_accepted_however_wide_its_container` is expected to fail. It lowers the bound to 2, and covers only the refusal.
