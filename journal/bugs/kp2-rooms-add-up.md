# A dataset larger than the room at each store stayed stuck (partly fixed)

**Found by** the project's own list of known bugs, and shown by an independent test of rules and quota, by a model.

**How it showed.** 60 kB, and two stores of 40 kB.

**Cause.** A dataset was only ever placed whole.

**Fix.** When its store is full and the rooms add up, the rule's grouping becomes `NONE`, with an event: at once if the dataset exceeds the capacities, else after an hour. Refusing it instead would leave a subscription's data with no rule.

**Cost.** The dataset is split. A linked dataset's queued copies now keep its room at the store, but it still reserves no quota.

**Test.** `tests/transfers/test_full_stores.py`, `test_a_dataset_that_fits_no_store_whole_is_divided`. Seen to fail without the fix. The script that showed it now passes.

**Still open.** A locked rule, whose terms must not change. One that groups a container by dataset, whose other datasets would be scattered. One that keeps
over 100,000 collections together. And [a rule for several copies](two-copies-divided-stay-stuck.md). Each stays visibly stuck, and keeps the copies that it has.
In the same file, `test_a_dataset_that_fits_no_store_whole_is_divided_under_a_containers_rule` is an expected failure.

**Tried and undone.** A column `rules.divided` listed the datasets that go file by file, and the terms stayed. That met the first three kinds. But such a dataset
had no placement, and all that plans a rule relies on placements. So an undo [lost a tape copy](undo-merges-divided-dataset.md) or
[stayed stuck](undone-divided-rule-stuck.md), a handover [reserved nothing](divided-handover-reserves-nothing.md), and the rule
[could not be widened](divided-rule-cannot-be-widened.md). That is worse than a stuck rule, so it was taken out before any release, with its migration and its tests.
Another try must give plans, reservations and the records of ended rules a grouping for each dataset.
