# A rebalance counts files that were never at the store as having left it, and the next one then moves nothing

**Open.** No fix has been tried.

**Found by** an independent test of the manual, by a model.

**Harm:** wrong answer. An operator is told that a full store was relieved when it was not.

**Promise:** RB1 and RB2. `--bytes` moves "at least so much", or fails and says why.

**Takes:** plain use. A dataset gains files at another store while it is being rebalanced. The script pauses deletion
only to keep the first rebalance unfinished.

**Expected:** the status counts the bytes that left. A second `rebalance --bytes 1MB` frees 1 MB in all.

**Got:** the status counts 2 MB as gone while no byte has left. The second command says "Nothing more has to leave
A_DISK" and exits with 0. The end is "2.1 MB of 2.1 MB have left A_DISK. It is done." The store never held over
1.1 MB, and 100 kB were freed.

**Cause:** `of` in `catalogue/admin/rebalancing/reports.py` adds all the dataset's present files to `bytes`, and takes
any that is not at the store as gone. The `PUT` in `api/routes/grid/rebalancing.py` subtracts that from the amount.

**Repeated:** 2 of 2. The control (no file joins) passed.

**Test.** `tests/known/users/rebalance-counts-later-files.py`, which is expected to fail.
