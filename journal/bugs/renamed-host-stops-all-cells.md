# With several cells, a machine's new host name took the whole catalogue down

**Found by** an independent test of the catalogue's machines, by a model.

**How it showed.** One node was lost, and replaced under a new name as the runbook says. `kestrel deploy` accepted that, and both sound machines then refused to start.

**Cause.** Each cell lists all cells' addresses as they joined. Nothing changed those lists, and a start refused a plan that differed.

**Fix.** A deployment that changes an address dates its plans. Before a machine starts the processes of a cell, it writes its plan's addresses into that cell's list, unless the list is as new. A machine that still has the old plan starts too.

**Cost.** Every machine must be restarted, as the runbook says already.

**Test.** `tests/launcher/test_deployed_cells.py`, `test_cell_0_serves_before_a_new_cell_is_started_and_each_follows_the_other_to_a_new_host`.

**Tried or weighed.** Refusing in `kestrel deploy`. That cannot know whether a cell has joined, so a mistyped name could never be put right.
