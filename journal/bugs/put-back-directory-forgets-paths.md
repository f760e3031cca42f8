# A directory that was put back gave a registered path to a second file

**Found by** a model that tested [vouching](../vouching.md). Version 0.5 compared no paths either.

**How it showed.** Since the snapshot, only further replicas of known files had been registered. That makes no name, so the cells vouched for the directory.
A file in another cell could then be registered at one of those paths. Deleting that file's copy took the bytes, while the first file's replica stayed listed.

**Cause.** The directory also says which cell has each registered path, and only names were compared.

**Fix.** The crossing that gives a path its row notes it in the claimant's `newest_paths`, in place of the one before. A directory that lacks a noted row is closed.
While it has a prepared crossing, which may bring that row, it is neither closed nor vouched for.

**Cost.** One more statement for each cell and store in a batch of registrations, and a row for each store and directory cell.

**Test.** `test_a_directory_that_lacks_only_a_path_gives_it_to_no_second_file` in `tests/cells/test_vouching.py`, and the two after it.
