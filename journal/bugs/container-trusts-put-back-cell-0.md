# A process with no folder trusted a cell 0 that was put back

**Found by** the model that fixed [the same for machines with a folder](put-back-cell-0-answers-before-closing.md).

**How it showed.** Cell 0's disk was put back to before the other cells joined. An API that started then under `kestrel run`, without `KESTREL_JOINED_CELLS`, took it for the whole catalogue until cell 0's machine had closed it.

**Cause.** Such a process is given only cell 0's address, and learns of the other cells from it. So it received the same as from a sound catalogue of one cell.

**Fix.** At each start, cell 0's machine writes the cells that it has seen to join into the server's setting `kestrel.cells`. No process serves from a cell 0 that lists fewer. See [vouching](../vouching.md).

**Cost.** One more term in the first question of each connection. If the machine's folder goes back with the disk, only `KESTREL_JOINED_CELLS` can tell.

**Test.** `test_a_process_with_no_folder_does_not_answer_from_a_cell_0_from_before_the_others` in `tests/launcher/test_vouched_starts.py`.
