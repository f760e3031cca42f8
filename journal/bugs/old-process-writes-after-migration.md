# A process wrote to a schema that it did not know

**Fixed,** for the processes of every release.

**Found by** a model that upgraded from 0.2 with an API process left running. `kestrel check` then found the stores' reserved bytes too low.

**Cause.** Each transaction begins by asking whether `grid_version` is what its process has. A prepared statement takes its snapshot
before it waits for the table, so one that queued behind a migration saw the version from before, and went on.

**Fix.** The migration rewrites that table instead of updating its row. A rewritten table is empty to every older snapshot, so the question gets
"no", and the process reads the list of migrations again and ends. This needs nothing of the old process.

**Not chosen.** Reading the table in a statement of its own first mends only new processes, and adds a statement to every transaction.
Ending all other sessions would also end an operator's, and another machine's migration.

**Limit.** Heartbeats and claims of tasks run outside transactions and are not checked. Nothing is promised on them.

**Test.** `tests/catalogue/test_migrating.py::test_a_transaction_that_waited_for_a_migration_does_not_go_on`, with each release's code as the old process.
