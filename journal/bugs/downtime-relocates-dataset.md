# Datasets left a store in its downtime, if it had failed before

**Found by** an independent check of clients' requests against the promises, by a model.

**How it showed.** A dataset that lacked one file was copied elsewhere during the downtime, and deleted at the store afterwards.

**Cause.** Relocation looked only at how long the breaker had been tripped. Nor did the move from a full store look at downtimes.

**Fix.** No rule leaves a store in a downtime, and `transfer.relocate_after` runs from the downtime's end, which is recorded if it is cancelled.

**Cost.** A column. A store in a downtime with no end keeps its rules waiting until that is cancelled.

**Test.** `tests/transfers/test_leaving_stores.py`, `test_nothing_leaves_a_sick_store_in_a_downtime_and_its_time_runs_from_the_end`. Seen to fail without the fix. The script that showed it now passes.
