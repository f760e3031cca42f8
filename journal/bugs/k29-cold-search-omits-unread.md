# The search for cold data left out what was never read

**Found by** the writers of the accounts, and shown by a model's independent test.

**How it showed.** `accessed_at<DATE` found only datasets that had been read.

**Cause.** An unread dataset has no date, and null meets no condition.

**Fix.** For `<` and `<=`, it goes by its creation. `>` still finds only what was read.

**Cost.** Reads in Rucio or before an upgrade are not known, so such a dataset counts as cold until it is read here.

**Test.** `tests/cli/test_slips.py`: `test_the_search_for_cold_data_finds_what_was_never_read`.
