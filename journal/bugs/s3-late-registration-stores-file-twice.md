# At SeaweedFS, `--register-after-upload` leaves a dark second copy of each file over 8 MiB

**Open.** No fix has been tried.

**Found by** an independent test of outside systems, by a model.

**Kind:** broken promise. **Promises:** promises.md, "A replica keeps its row until its bytes are gone"; s3.md, a check reads "only for an object that Kestrel did not write".

**Trigger:** plain use: `rucio upload --register-after-upload` of 9 MB. Real SeaweedFS 4.18. The project's test uses 2 MB.

**Expected:** one object. **Got:** two objects and one row. The client's counts against no quota or capacity, and shows as a dark file. Its loose path is due a day later. The listed object's ETag also belies its label, so each check of it is a whole reading.

**Runs:** 3 of 3. **Control:** 8 MB.

**Cause:** `storage/s3/driver.py:280` deletes the client's object only if both ETags agree, and `labels.py:27` expects the part's MD5. Before 4.49, SeaweedFS gives a copied part of several chunks a composite ETag (its pull request 11884). `store test` tries no copied part.

**Same mistake elsewhere:** none seen.

**A fix to try:** delete the client's object once the final one has passed its reading, and keep its row until then. Leave the MD5 out of a copied object's label.

**Test.** `tests/known/outside/s3-late-registration-stores-file-twice.py`, which is expected to fail.
