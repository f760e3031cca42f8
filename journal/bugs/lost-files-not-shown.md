# A dataset at several stores did not say that its files were lost

**Found by:** an independent test of the dashboard in a browser, by a model

**How it showed:** Its page showed only a lower count at each store, and a container's nothing.

**Cause:** The page subtracted a sum over all stores from the number of files.

**Fix:** It asks the catalogue how many lost files lie beneath the collection.

**Cost:** Each view of a collection reads the list of open losses.

**Test:** `tests/dashboard/test_true_pages.py`, `test_a_dataset_at_several_stores_and_its_container_say_that_a_file_is_lost`, in
Chromium. It failed without the fix. No script reproduces it.
