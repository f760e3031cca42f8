# Upgrades without a stop

**Status:** in use.

**The problem.** The upgrade to 0.5 stopped everything for 25 s, and 2 s more for each million files. One standby that rebooted with the new package migrated the catalogue, and so ended every API process.

## What is stored
A migration's kind is in its name, so an older process can tell from the table `migrations` alone whether it may go on. Heartbeats carry the last migration that their release knows.
Nothing is promised on heartbeats. A process that is overlooked ends at the first migration that it does not know and that is not an expansion, as before.

A heartbeat's age could not say whether its process lives: the catalogue's clock stands still in a power cut, so all rows look fresh. The rows are read twice, 2 s apart, and only if an older one is there.

An expansion still takes the lock on `grid_version` that ends all running transactions first. Without that, it would take its tables' locks in an order of its own, against a load that never pauses. Its first tries wait 0.25 s for it, not 2 s.

## The supervisor
It is old code in memory, and it starts the children's new code with old arguments.

| Option | Outcome |
|---|---|
| Leave it until the next restart | A lone server's restart is a stop, and new roles would never start. It remains for 0.5's under systemd |
| Kill it, and let a new one adopt its processes | For a detached one of 0.5. Systemd would end the whole unit |
| It runs the new program in its own place, which adopts them | Chosen. Its id stays, and no descriptor has to be passed |

## From 0.5
Its processes refuse any later migration, so they must end. A new API process loads its code beforehand, and listens once the migration has committed.

## What an expansion may be
The test's made-up release adds a table, and columns to `stores` and `rules`. Statements that take all of a table's columns by position, as for `cells`, break on a new one, and so do the functions that return rows of `dids`.
So the author of an expansion runs the last release's tests on it. Backfills that only the new release knows belong in a final migration.
