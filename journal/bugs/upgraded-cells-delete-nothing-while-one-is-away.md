# After an upgrade, one absent cell stopped every deletion

**Found by** an independent test of the [last look](../last-look.md), by a model.

**How it showed.** Three upgraded cells had never adopted a file. While one was down, no other deleted anything.

**Cause.** The migration that came with that look took every store for one with adopted files, and nothing ever corrected it.

**Fix.** It leaves that unknown. Cell 0's steward asks all cells once, and records the answer unless a registration came first.

**Cost.** Until all cells have been up together, deletions still need them all.

**Test.** `tests/cells/test_paths.py`, `test_an_upgraded_catalogue_finds_out_at_which_stores_any_cell_has_adopted`.
