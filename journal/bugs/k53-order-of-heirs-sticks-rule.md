# The order in which rules take heirs leaves one stuck

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** In drains with few heirs, a rule can be stuck although another order of choosing would have met all. Drain to more stores.

**Cause.** [Rules choose one after another](../heirs.md), and none gives its choice up for a later one.

It needs no heirs: a rule that places each file alone can spread over both stores that are left, and a later one that keeps its files together then has neither.

**Weighed, and not built.** No order of choosing helps where the later drain has not begun. A stuck rule would have to make the rule in its way move again, and so on along a chain. Notes of clashes could do that for datasets, but files that go alone have none.

**Test.** `tests/known/test_one_catalogue.py`: `test_drains_meet_all_rules_if_their_heirs_allow_it` is expected to fail. Three drains begin in turn, before any copy is made.
