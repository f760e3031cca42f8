# `replica urls` exited with 1 while the store was in downtime

**Found by** an independent test of the clients, by a model.

**How it showed.** It said that no copy could be read, and did not name the downtime.

**Cause.** It ignored the answer's field `away`.

**Fix.** It names the downtime, and exits with 75 if that explains every missing file.

**Cost.** None.

**Test.** `tests/cli/test_files.py`, `test_urls_of_files_whose_store_is_in_downtime_are_worth_asking_for_again`. It failed without the fix.
