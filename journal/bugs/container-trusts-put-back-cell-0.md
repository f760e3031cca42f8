# A process with no folder trusts a cell 0 that was put back

**Known issue (wrong answer).** If cell 0 is put back to before the other cells joined, an API that then starts with no folder and no [`KESTREL_JOINED_CELLS`](../../docs/deployment.md) denies their names until cell 0's machine has closed it.

**Open.**

**Found by** the model that fixed [the same for machines with a folder](put-back-cell-0-answers-before-closing.md).

**How it shows.** Cell 0's disk is put back to before the other cells joined. An API that starts then under `kestrel run`, without `KESTREL_JOINED_CELLS`, takes it for the whole catalogue until cell 0's machine has closed it.

**Cause.** Such a process is given only cell 0's address, and learns of the other cells from it. So it receives the same as from a sound catalogue of one cell.

**No fix was tried.** The process cannot know, so the server would have to turn it away until its machine has judged the disk. That judgement needs the server, and Patroni also starts servers when no machine starts.
Every failover would then wait for such a gate. Keeping the cells in the folder of `KESTREL_ERAS` would only replace one optional variable with another.

**Test.** `test_a_process_with_no_folder_does_not_answer_from_a_cell_0_that_has_gone_back` in `tests/known/test_catalogue_nodes.py` is expected to fail.
