# At S3, a pending upload with wrong bytes becomes a lost file that keeps its name

**Fixed.**

**Found by:** an independent test of clients' records, by a model

**How it showed:** With no MD5 stated, the upload failed, its file was reported lost, and other bytes were refused under that name.

**Cause:** The object's label is the client's own announcement. It was taken for the store's checksum, and so for a sign that the bytes were spoilt only on their way to Kestrel.

**Fix:** At S3 a second reading takes the label's place, in the check and when the owner sends other bytes.

**Cost:** A wrong upload is read twice.

**Test:** `tests/drivers/test_s3_main_job.py`, `test_wrong_bytes_that_were_pending_go_and_free_their_name`.
