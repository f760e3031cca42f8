# A dataset larger than the room at each store stayed stuck

**Found by** the project's own list of known bugs, and shown by an independent test of rules and quota, by a model.

**How it showed.** 60 kB, and two stores of 40 kB.

**Cause.** A dataset was only ever placed whole.

**Fix.** When its store is full and the rooms add up, the rule's grouping becomes `NONE`, with an event: at once if the dataset exceeds the capacities, else after an hour. Refusing it instead would leave a subscription's data with no rule.

**Cost.** The dataset is split. A linked dataset's queued copies now keep its room at the store, but it still reserves no quota.

**Test.** `tests/transfers/test_full_stores.py`, `test_a_dataset_that_fits_no_store_whole_is_divided`. Seen to fail without the fix. The script that showed it now passes.

**A second round.** That left out a locked rule, whose terms must not change, and one that groups a container by dataset, whose other datasets
would have been scattered. For those, `rules.divided` now lists what goes file by file, and the terms stay. Plans leave such datasets to the
evaluator, so no quota is reserved when they move. An undo forgets the list, and the dataset is divided again once its store is full.
A container of over 100,000 collections that is kept together is judged by its rule's totals. In the same file,
`test_a_dataset_that_fits_no_store_whole_is_divided_under_a_containers_rule` was the expected failure, and
`test_a_rule_that_keeps_its_terms_is_met_though_a_dataset_fits_no_store_whole` has the other cases.
