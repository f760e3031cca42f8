# An API answered from a cell 0 that was put back, until its machine had closed it

**Found by** the model that made [the first fix](put-back-cell-0-serves-alone.md).

**How it showed.** For those seconds an API on another machine took the catalogue for one of a single cell, and so denied the other cells' names.

**Cause.** Only cell 0's own machine judged the disk, and its server takes connections before that.

**Fix.** No cell ever leaves. So a process that has seen a further cell, or whose machine has recorded one, refuses each connection to a cell 0 that does not list it.

**Cost.** One more term in the first question of each connection. A process with no folder, as in a container, learnt it at its start only from `KESTREL_JOINED_CELLS`, which was [fixed later](container-trusts-put-back-cell-0.md).

**Test.** `test_no_process_that_knows_of_another_cell_answers_from_a_cell_0_that_lists_none` in `tests/launcher/test_deployed_cells.py`.
