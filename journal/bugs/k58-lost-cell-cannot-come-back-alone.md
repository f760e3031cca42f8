# Some losses cannot be mended with several cells

**Known issue (stuck or slow).** A lost cell other than cell 0 cannot be [restored](../../docs/backup.md#limits) alone to before the removal of a store that it used. With several cells, two lost machines cannot both get new host names, and no cell can be removed.

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** A lost cell other than cell 0 cannot be restored alone to before the removal of a store that it used. With several cells, two lost machines cannot both get new host names, and no cell can be removed.

**Cause.** The restored cell has replicas at a store that the grid no longer has.

**Weighed.** Bringing the store back into every cell's grid, as draining. Its name may have been given again, and its former self is what rules' heirs go by. That is built only [for cell 0](closed-cell-0-stays-closed-after-store-removal.md), whose grid the others copy. Cells now [follow new host names](renamed-host-stops-all-cells.md), but two at once after a take-over have not been tried.

**Test.** `tests/known/test_restores_and_imports.py`: `test_a_lost_cell_is_restored_alone_to_before_the_removal_of_a_store` is expected to fail. It covers only the restore.
