# A file was called lost while a whole upload of it was being copied

**Found by:** a model, in the record of the fault test's seed 92002

**How it showed:** A PUT failed, and its `finish` was answered `pending` since the store was away. The client sent the file again. While that was being copied,
the feed said `replica.bad`, and the file was listed as lost.

**Cause:** The verifier ended a file's open uploads in no particular order, and the end of a pending one that may have arrived makes a new file lost.
The later upload's copy even counted as a sign that the earlier had arrived.

**Fix:** It takes the latest upload first, and an earlier one that is pending waits for it. If the later one is listed, the earlier has merely failed.

**Cost:** A real loss is told up to one `upload.window` later. A later upload at another store is not waited for; the file is then lost until that one is listed, as the manual says.

**Test:** `tests/transfers/test_slow_upload_copies.py`, `test_a_file_is_not_called_lost_while_a_later_upload_of_it_is_being_copied`. It failed without the fix.
