# Quota that a lost cell gave back is used twice after its restore

**Assumed.** It needs the loss of every disk of a cell, and [no restore can do better](../what-only-lost-disks-knew.md).

**Narrowed.** A restore of some cells lists each limit that rules then pass, as an `overdrawn quota`. No new charge is taken there.

**Found by** an independent check of a record of calls, by a model. Version 0.4 has it too.

**How it showed.** An account's rule in cell 2 used its whole limit, and ended. A second rule spent that quota in cell 1. Cell 2 was lost, and restored alone.
Both rules were then OK, at 200% of the limit. `kestrel quota` shows that use, and a third rule was refused.

**Cause.** The first rule comes back with its copies, in either of two ways:

- It was removed in the seconds that the backup lacks.
- It ended by an erasure. No catalogue can say whether that was undone since, so the restore undoes it. An undo [may pass a limit](../../docs/promises.md), since it keeps only what was there.

The mending lends the allowances anew, finds the limit overdrawn, and lends none.

These were considered:

- **Ending one rule, or taking its locks.** Both were acknowledged. The restored cell cannot tell which of its rules had ended, and a wrong guess deletes wanted copies.
- **Lending no freed quota until the backup has the change that freed it.** That would close the first way only, and a backup that is down would keep everyone's quota from coming back.

Remove the rule or erase the dataset again, and the use is right.

**Test.** `test_quota_that_a_lost_cell_gave_back_is_not_used_twice_after_its_restore` in `tests/known/test_several_cells.py` shows the first way, and is expected to fail. `test_a_limit_that_a_restored_cell_overdraws_is_listed` in `tests/cells/test_mending.py` has the narrowing.
