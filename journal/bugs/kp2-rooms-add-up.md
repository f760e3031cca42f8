# A dataset larger than the room at each store stayed stuck

**Found by** the project's own list of known bugs, and shown by an independent test of rules and quota, by a model.

**How it showed.** 60 kB, and two stores of 40 kB.

**Cause.** A dataset was only ever placed whole.

**Fix.** When its store is full and the rooms add up, the rule's grouping becomes `NONE`, with an event: at once if the dataset exceeds the capacities, else after an hour. Refusing it instead would leave a subscription's data with no rule.

**Cost.** The dataset is split. A linked dataset's queued copies now keep its room at the store, but it still reserves no quota.

**Test.** `tests/transfers/test_full_stores.py`, `test_a_dataset_that_fits_no_store_whole_is_divided`. Seen to fail without the fix. The script that showed it now passes.

That left a locked rule, whose terms must not change, one that groups a container by dataset, one over 100,000 collections, and [one for several copies](two-copies-divided-stay-stuck.md).

**Tried and undone.** A column `rules.divided` listed the datasets that go file by file, and the terms stayed. That met the first three kinds. But such a dataset
had no placement, and all that plans a rule relies on placements. So an undo [lost a tape copy](undo-merges-divided-dataset.md) or
[stayed stuck](undone-divided-rule-stuck.md), a handover [reserved nothing](divided-handover-reserves-nothing.md), and the rule
[could not be widened](divided-rule-cannot-be-widened.md). That is worse than a stuck rule, so it was taken out before any release, with its migration and its tests.

**Second fix.** The dataset keeps its placement, so plans, reservations and the records of ended rules work as before. The rule gets a move, `DIVIDED`, that names the store.
To files that are placed there, the evaluator applies the rule as one that places each file alone, preferring that store. An undo and a handover keep the move, and it ends when no dataset is placed there.
The datasets to judge are found from the tasks that wait, so a rule's width does not matter. The same file has a test for each of the four kinds, and for an undo, a handover, a widening and a drain afterwards.

**Its cost.** A plan still takes the whole dataset to be at its chosen store. So a handover needs quota for all of it there, and a drain of that store gathers it before it is divided again.
