# At S3, a damaged object is registered on the word of its metadata

**Fixed.**

**Found by:** an independent test of S3 stores, by a model

**How it showed:** An object was copied with its label and damaged on the way. `kestrel register` listed it.

**Cause:** Adoption asked for the store's checksum, which at S3 is a label that any writer can set.

**Fix:** Adoption reads each object at S3.

**Cost:** Registering, importing or recovering objects that Kestrel once wrote reads them whole.

**Test:** `tests/drivers/test_s3_main_job.py`, `test_an_object_is_not_registered_on_the_word_of_its_label`.
