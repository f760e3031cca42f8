# A cache takes a file from a small dataset that is in use, because a larger unread one has it too

**Open.** No fix has been tried.

**Found by** an independent test of names and transactions, by a model.

**Harm:** answers wrongly (mild: only spare copies go). **Promises:** S8; transfers.md: "A file in several datasets goes with the smallest".

**Trigger:** Plain use, one cell. A dataset of 2 files shares one with a dataset of 7. Its other file is looked up every second. Room for 2 files is needed.

**Got:** The shared file went, while 5 of the large dataset's own stayed.

**Runs:** 2 of 2. **Control:** Passed: no file is shared.

**Cause:** `catalogue/copies/cold.py`, `_add_members`, with `cold.sql`, `members`: it adds all of a dataset's cached members, also those that `least_used` gave to a smaller one.

**Commit:** 198365fd, so 0.4 has it.

**Test.** `tests/known/names/cache-evicts-shared-file-with-larger-dataset.py`, which is expected to fail.
