# A file whose good copy was in a downtime was called lost

**Found by:** an independent test of the dashboard in a browser, by a model

**How it showed:** Its page said "It is lost".

**Cause:** A bad replica outweighed one that was only unavailable.

**Fix:** It no longer does.

**Cost:** None.

**Test:** `tests/dashboard/test_true_pages.py`, `test_a_file_whose_good_copy_is_in_a_downtime_is_not_called_lost`, in Chromium. It
failed without the fix. No script reproduces it.
