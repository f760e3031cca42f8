# A cell 0 that was closed could not be restored after a store's removal

**Fixed.**

**Found by** an independent test of [the closing of a put-back cell 0](put-back-cell-0-denies-newer-names.md), by a model.

**How it showed.** Cell 0's disk went back to before a store was drained and removed. It was closed, and each restore of its dump was refused. With no other backup, nobody could sign in again.

**Cause.** A restored cell takes the latest grid, and refused one that lacks a store that it uses. That is [k58](k58-lost-cell-cannot-come-back-alone.md), and the closing left no way around it.

**Fix.** Cell 0 keeps such a store, closed to new data and with its heirs, as just before its removal. The other cells copy cell 0's whole grid after its restore anyway, and so get it back.
If a later store has its name, it becomes `NAME_FORMER_ID`. If one has its address, it has none, since two stores at one place would delete each other's files. The restore says that it is back.

**Weighed.** Undoing the closing. The cluster would then deny intact names with a clean status, and the restore that mends it would still be refused.

**Cost.** The operator drains and removes the store again. Until an audit and `kestrel recover` have found the copies that left it, cell 0 lists them there, as after any restore to before a drain.

**Test.** `test_a_cell_0_that_went_back_keeps_a_removed_store_that_it_uses` in `tests/cells/test_mending.py`, and `test_cell_0_is_restored_alone_to_before_the_removal_of_a_store` in `tests/launcher/test_restoring_cells.py`.
