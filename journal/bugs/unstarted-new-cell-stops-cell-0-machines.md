# While a newly deployed second cell is not up, no machine of cell 0 can start its API or its daemons

**Open.** No fix has been tried.

**Found by** an independent test of the catalogue's disks, by a model.

**Harm:** hang. Cell 0 is whole and holds all the data, but a restart of its machines leaves no API.

**Promise:** CE11 and `docs/running-cells.md`: "A machine starts while a cell is away, unless that is cell 0 or has a node on it."
G5 (machines start in any order), CE2 (a cell is added while the cluster works), F9 (restarting is always safe).

**Takes:** plain use. Steps 1 and 2 of adding a cell are done, and the new cell's own host is not up yet. Cell 0's machines
are restarted, one at a time. `docs/deployment.md` asks for such a restart after a folder has changed.

**Expected:** each starts as before, and the cell joins when its host comes.

**Got:** each says "Still waiting for the catalogue", though cell 0's three nodes are in step. Both API ports refuse connections.
That lasts until the new host is started. Nothing names it.

**Cause:** `launcher/cells.py`, `close_if_new`. Cell 0 does not list cell 1 yet, so it asks cell 1 whether that has joined, and
`_says` waits for ever. `Machine._start` calls it before it starts the backup, the API and the daemons. A cell 0 that has
been founded on this machine long ago cannot be one "founded in place of a lost one".

**By the code, not run:** a machine that runs only the catalogue then runs no backup. A new cell of three nodes needs all three
for its founding, so one dead machine has the same effect.

**Repeated:** 2 of 2. The control starts the new host first, and both APIs come back.

**Test.** `tests/known/disks/unstarted-new-cell-stops-cell-0-machines.py`, which is expected to fail.
