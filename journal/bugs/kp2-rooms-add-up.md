# A dataset larger than the room at each store stayed stuck (partly fixed)

**Found by** the project's own list of known bugs, and shown by an independent test of rules and quota, by a model.

**How it showed.** 60 kB, and two stores of 40 kB.

**Cause.** A dataset was only ever placed whole.

**Fix.** When its store is full and the rooms add up, the rule's grouping becomes `NONE`, with an event: at once if the dataset exceeds the capacities, else after an hour. Refusing it instead would leave a subscription's data with no rule.

**Cost.** The dataset is split. **Still open:** a rule that groups a container by dataset, since all its later datasets would be scattered, and a locked rule. A linked dataset's queued copies now keep its room at the store, but it still reserves no quota.

**Test.** `tests/transfers/test_full_stores.py`, `test_a_dataset_that_fits_no_store_whole_is_divided`. Seen to fail without the fix. The script that showed it now passes.
