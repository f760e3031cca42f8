# A cell 0 whose disk was put back served alone, and denied what the other cells held

**Found by** an independent test of the launcher's fixes, by a model. It was never released.

**How it showed.** Cell 0's disk was put back to before cell 1 was added, and its machine started first. Cell 1's names got 404 and could be made again, also once cell 1 was up.

**Cause.** The fix of [unstarted-new-cell-stops-cell-0-machines](unstarted-new-cell-stops-cell-0-machines.md) took 3 s of silence to mean that cell 1 had not joined, and never asked again.

**Fix.** If cell 1 is silent, the machine goes by its own folder, which records that cell once it has joined, and closes cell 0 at once. A machine without that record closes cell 0 as soon as any cell says that it has joined. Machines that are starting just then become ready for the restore.

**Cost.** None for a sound cluster. If the records are put back too, nothing tells cell 0 from one that is about to gain a cell, so it serves until another answers. An API on another machine could [answer before the closing](put-back-cell-0-answers-before-closing.md), which was fixed later.

**Test.** `tests/launcher/test_deployed_cells.py`, `test_a_cell_0_that_is_put_back_to_before_cell_1_and_starts_first_is_closed`.

**Tried or weighed.** Waiting for cell 1, as before: an API on another machine gives 404 all that time. Letting every machine close cell 0: one could do so amid its founding, which would then never end.
