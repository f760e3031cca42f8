# At SeaweedFS, `--register-after-upload` left a dark second copy of each file over 8 MiB

**Found by** an independent test of outside systems, by a model.

**How it showed.** Two objects and one row. The listed object's ETag also belied its label, so each check of it was a whole reading.

**Cause.** The client's object was deleted only if its ETag was the copy's. SeaweedFS 4.18 gives a copied part of several chunks another. Its loose path was not due for an hour or more.

**Fix.** That path is looked at as soon as the upload ends. Whatever is still there, also after a DELETE that failed, gets a row, and goes once the copy has passed as its witness. A copy's label has no MD5.

**Cost.** A few looks for each such upload. Where the ETags differ, the second object stays, booked, until the first has settled.

**Test.** `tests/drivers/test_s3_main_job.py`, `test_the_stock_client_uploads_and_downloads`, now with 9 MB. It failed without the fix.

**Tried or weighed.** Deleting on the size alone would give up the only good bytes if the copy were garbled.
