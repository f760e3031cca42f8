# With several cells, replacing one machine under a new host name takes the whole catalogue down

**Open.** No fix has been tried.

**Found by** an independent test of the catalogue's machines, by a model.

**Harm:** hang or crash. A cluster that served on two nodes of three stops serving.

**Promise:** `docs/lost-site.md`: with one node lost, "Replace the machine as in step 4", and of host names, "One can change at
any time" (F1, TO5). `docs/running-cells.md` says among its limits that a cell keeps its hosts' names. So the pages disagree, and
the tool enforces neither. K58 has only two machines, and no outage.

**Takes:** one ordinary fault, two cells, and the runbook's steps: change the name, deploy again, copy the folders, restart.

**Expected:** the new machine joins. Or `kestrel deploy` refuses, as it does for another number of nodes.

**Got:** `kestrel deploy` exits with 0. Each sound machine then ends at every start, and stops its servers: "Cell 0 has joined
as ..., but this machine's plan has it at ...". They were restarted for two minutes. None became ready, and writes failed.

**Cause:** `launcher/deployment.py`, `_name_nodes`, accepts other hosts for a cell. The only check is
`launcher/cells.py`, `require_same_servers`. It runs at each machine's start, and its error ends the supervisor.

**Repeated:** 2 of 2, once with the machines restarted in turn and once together. The control keeps the name, and all four become ready.

**Test.** `tests/known/nodes/renamed-host-stops-all-cells.py`, which is expected to fail.
