# A cache took a file from a small dataset in use, because a larger unread one had it too

**Found by** an independent test of names, crossings and caches, by a model.

**How it showed.** The shared file went while five of the large dataset's own stayed.

**Cause.** A file was ranked with its smallest dataset, but every dataset that went took all its members.

**Fix.** Both statements use one expression for the dataset with which a file goes.

**Cost.** One more look-up for each member that is examined.

**Test.** `tests/transfers/test_cache_room.py`, `test_a_larger_dataset_leaves_the_file_that_it_shares_with_a_smaller`.
