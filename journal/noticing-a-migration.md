# How a running process notices a migration

**Status:** in use, and the race is fixed.

A process must not go on writing to a schema that it does not know. Looking at the `migrations` table in every transaction
would cost a statement each. So a migration raises `grid_version`, which every transaction reads anyway, and a process
that sees a new version looks at the schema while it loads the grid again.

## The failure
Once, in a full test run, a mover outlived a breaking migration by the test's 60 s. It had started a second earlier, and it logged
nothing.

## The wrong guess
A process ends by cancelling its main task, and Python 3.11 has known ways to lose a cancellation. We assumed that, and
added a forced exit 5 s later (`7e75488`). The silence should have told us otherwise: a loop that meets the refusal logs it.

We then started daemons against a real catalogue and cancelled each after 0 to 1.2 s, over half of them movers, on Python 3.11.7.
None of 2,098 missed its cancellation. The forced exit would not have helped, and is gone.

## The cause
The load checked the schema, and then read the version. A migration that committed between the two left the process with the
old schema's verdict and the new version, so it never looked again until it opened a connection or the grid changed. The
test had just applied a grid, so every process was about to load it. In service, stores' health changes the grid too.

We raced a load against a migration 500 times, each starting within 3 ms.

| Order | Migrations missed |
|---|---|
| Schema, version, grid | 49 |
| Version, schema, grid | 0 |

Checking the schema last would close the gap too, but a changed `stores` table would then fail the load with an unclear
error before the check was reached. `test_a_migration_that_lands_while_the_grid_is_being_loaded_is_noticed` forces the race.
