# The recall of an upload that had left a tape's buffer was ended too early, or never

**Found by:** a model, on rerunning the scripts of the recalls' bugs beside the new copying of uploads

**How it showed:** An upload of 100 files to a tape store with a small buffer stopped at 47.

**Cause:** Uploads had recalls of their own, which nothing ended if another process made the copy. The verifier's sweep did not know
them either, and so took them for forgotten after 10 s.

**Fix:** A verifier has one `SingleRecalls`, which ends each request once its replica has changed, whoever changed it.

**Cost:** One read a second while a verifier has such a request.

**Test:** `tests/transfers/test_pins.py`, `test_the_recall_of_an_upload_lasts_until_some_process_has_copied_it`. It failed without the fix.
