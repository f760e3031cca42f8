# A lost cell's files outlive their dataset's erasure

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** A lost cell that is restored keeps its files of a dataset whose erasure goes on elsewhere. A lost cell 0 makes the other cells' open erasures lapse.

**Cause.** Nothing can say which of a lost cell's files were saved since its backup, so all are spared. A lost cell 0 suspends all accounts.

**Weighed.** Letting the erasure stand, since its home confirms it. But a rule on one file, or its attachment to another dataset, is written only in the file's cell. The surviving cells look the same whether or not that was done, so this would erase saved files. `--trust-backup` is the operator's word that none was. A fix must copy each such saving to the erasure's home before it is acknowledged. Every attachment and every rule on a file would then need the homes of all its datasets, so a cell that is away would stop people from saving their files.

For a lost cell 0, the accounts could stay active, since the other cells know their status. But the suspension is what keeps a removed member out once the issuer is trusted again, and only cell 0 knew of removals. Both cases keep data that was to go, and the owner can erase it again.

**Test.** `tests/known/test_restores_and_imports.py`: `test_an_erasure_takes_its_files_in_a_cell_that_was_lost_meanwhile` is expected to fail. It covers only the first case.
