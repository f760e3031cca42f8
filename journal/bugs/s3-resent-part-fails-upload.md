# At SeaweedFS, an upload whose PUT was sent twice is said not to have arrived

**Open.** No fix has been tried.

**Found by** an independent test of outside systems, by a model.

**Kind:** wrong answer. **Promises:** OS1.

**Trigger:** one ordinary fault: the answer to the PUT is lost, and Rucio's client sends it again, to the same URL. Real SeaweedFS 4.18, behind a proxy that drops that one answer.

**Expected:** the file is listed, since the store took the right bytes both times. **Got:** "has not arrived at S3: the store does not have it". `rucio upload` logs an error and exits with 0. Nothing is listed, and the write stays unfinished in the bucket.

**Runs:** 3 of 3. **Control:** no answer is lost.

**Cause:** `storage/s3/writes.py:73` drops each part's number, assuming that a repeat replaces the part, as at AWS. Before 4.55 SeaweedFS lists every attempt (its pull request 12770). So `driver.py:254` counts twice the size, and never completes the write.

**Same mistake elsewhere:** `driver.py:113` and `:121`, so the verifier takes it for too large; `writes.py:88` numbers parts by position. Two jobs that share an attempt should meet it too.

**A fix to try:** keep `PartNumber`, and take the latest of each.

**Test.** `tests/known/outside/s3-resent-part-fails-upload.py`, which is expected to fail.
