# With several cells, a cache evicted a dataset that was read every second

**Found by** an independent test of names, crossings and caches, by a model.

**How it showed.** It lost three of its four files, and an unread one in another cell lost none.

**Cause.** The cell was chosen by its coldest file, and then gave up its coldest dataset, however hot.

**Fix.** Cells are ranked by their coldest datasets. The coldest file is a bound on that, so mostly one cell is read.

**Cost.** With several cells, each eviction reads a page of 500 replicas once more.

**Test.** `tests/cells/test_room.py`, `test_a_cache_keeps_a_dataset_in_use_although_its_cell_has_the_coldest_file`.
