# An erased file's open upload was copied, and announced as uploaded

**Found by:** a model, in the record of the fault test's seed 92002

**How it showed:** After a file was erased, its store was asked for four more copies of its open upload, and the feed then said `replica.uploaded`. Nothing was listed.

**Cause:** Whether an upload needs its copy did not depend on the file's state. The event was written even if the copy was discarded instead of admitted.

**Fix:** Only a live file's upload is copied; any other is given up at once. Only a live file gets the event.

**Cost:** None.

**Test:** `tests/transfers/test_slow_upload_copies.py`, `test_an_erased_files_upload_is_neither_copied_nor_announced`. Both cases failed without the fix.
