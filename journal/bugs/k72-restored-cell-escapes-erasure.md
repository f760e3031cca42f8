# A lost cell's files outlive their dataset's erasure

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** A lost cell that is restored keeps its files of a dataset whose erasure goes on elsewhere. A lost cell 0 makes the other cells' open erasures lapse.

**Cause.** Nothing can say which of a lost cell's files were saved since its backup, so all are spared. A lost cell 0 suspends all accounts.

**Test.** `tests/known/test_restores_and_imports.py`: `test_an_erasure_takes_its_files_in_a_cell_that_was_lost_meanwhile` is expected to fail. It covers only the first case.
