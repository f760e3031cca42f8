# The schema's text, and a catalogue's servers as a unit

**Status: both are in use.**

## The schema

A hundred migrations were the only text of the schema, and one view had five versions. Cells must declare every table and column, which needs a list that can be read.

`catalogue/schema/` was first written by a throw-away script from a migrated database, with the wording and comments of each object's last migration, and is now kept by hand.
The test loads it into one database, migrates another, and compares `pg_dump` of the two. That covers storage options and triggers without a query of our own for each.

Not chosen: making new catalogues from the text, and loading functions and views from it at each upgrade. New and upgraded catalogues would then take different paths,
and a released migration could meet a function that it was not written for. The price is that a changed function is written twice.

A migration may now be Python, so that old data is converted once and not by daemons for ever. All-SQL upgrades still go as one message, which the server finishes alone.
With a Python step a frozen process holds the catalogue for up to a minute.

## The group

The launcher had one catalogue in its plan, its folders and its programs' names. A `Group` is now one catalogue's servers, and a `Directory` carries a cell's number.
Cell 0 keeps today's paths and names, so no folder is converted. Others lie under `cells/N/`, each with its own etcd.

Moving `ha/` and `archive/` to a package of their own was weighed. Only two modules of `archive/` made the cycle, by reading the machine's plan. They moved up instead,
and a contract in `pyproject.toml` keeps the order. Backup and restore still know only cell 0.
