# Pages did not say truly what was to be erased

**Found by:** an independent test of the dashboard in a browser, by a model

**How it showed:** A file that another dataset keeps had a red banner, and a dataset under "delete after" had none.

**Cause:** A file's page showed every parent's erasure, and the list of erasures left rules out.

**Fix:** The page shows the catalogue's own list of what threatens the DID. That list now has each "delete after" on it too.

**Cost:** None.

**Test:** `tests/dashboard/test_true_pages.py`, `test_a_file_that_another_dataset_keeps_is_not_shown_as_being_erased`, in
Chromium. It failed without the fix. No script reproduces it.
