# A lost cell's files outlive their dataset's erasure

**Assumed.** It needs the loss of every disk of a cell, and [no restore can do better](../what-only-lost-disks-knew.md).

**Narrowed.** Each such file is listed with its owner as an `unerased file`, and the restore says that the owner must erase it again. It used to say that these files had been saved.

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** A lost cell that is restored keeps its files of a dataset whose erasure goes on elsewhere.

**Cause.** Nothing can say which of a lost cell's files were saved since its backup, so all are spared.

A rule on one file, or its attachment to another dataset, is written only in the file's cell. The surviving cells look the same whether or not that was done.
So an erasure that simply stood would take saved files, and any fix must tell another cell of a saving before it is acknowledged.

**Tried.** Triggers on `contents` and `rules` noted the first saving of any file of a dataset in each cell, and sent that note to the dataset's home in the same crossing.
The restore let an erasure take a lost cell's files if its home had no such note. On two cells and three:

| Case | With it | Without |
|---|---|---|
| No file of the dataset was saved | All 7 files of the lost cell were erased | All stay |
| One of its 6 files there was attached elsewhere | All 6 stayed | The same |
| A file of a healthy cell gets a rule, or joins a dataset of that cell, while the home of its other dataset is away | **503** | Both succeed |

So an outage of a cell that the call has no use for stops people from protecting their files, and the bug stays for any dataset of which a file was ever used elsewhere.
A note for each file would mend that, and make every such attachment a crossing. And a way of saving that no trigger saw would erase saved data, where the bug only keeps too much.

This page also had the erasures that lapse when cell 0 is lost. The proof does not cover [those](lost-cell-0-lapses-others-erasures.md).

**Test.** `tests/known/test_restores_and_imports.py`: `test_an_erasure_takes_its_files_in_a_cell_that_was_lost_meanwhile` is expected to fail. `tests/launcher/test_what_only_lost_disks_knew.py` has the narrowing.
