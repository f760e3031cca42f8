# A recovered file stayed out of the dataset that had been closed with it

**Found by:** the author of the restore of cells, a model.

**How it showed:** A file joined a spread dataset, which was then closed. The file's cell went back to before both. `kestrel recover` refused, and the closed dataset seemed whole without the file.

**Cause:** The mending gives the closing back from the other cells, but only the file's cell knew the membership.

**Fix:** With several cells, a file goes back into a closed dataset if the replaced catalogue has that closed with the file in it. One that was closed only after the restore still refuses.

**Test:** `cells/test_mending.py`, `test_a_lost_file_goes_back_into_a_dataset_only_if_that_was_closed_with_it`. Its first case failed without the fix.
