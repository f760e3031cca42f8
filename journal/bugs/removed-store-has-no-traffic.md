# A store that was filled and removed on one day could not be named in a report

**Fixed.**

**Found by** a model that drained and removed a store on a running cluster. `kestrel usage links` showed its copies, and `--from` said that there was no such store.

**Cause.** A removed store was known only by what it had held at some midnight.

**Fix.** The grid's removed stores are known too.

**Test.** `test_a_removed_store_that_held_nothing_at_any_midnight_can_be_asked_about` in `tests/rucio/test_accounting.py`.
