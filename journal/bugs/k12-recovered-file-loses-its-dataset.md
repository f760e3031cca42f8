# A file that is recovered from its path alone is in no dataset (K12)

**Open.**

**Found by** a review of the documented limits, by a model.

**How it shows.** With no replaced catalogue, `kestrel recover` gives a file that is newer than the backup to the owner of its scope, outside its dataset. A name of 200 characters or more that 0.4 wrote comes back only as a dark file.

**Cause.** The attachment was written only in the catalogue that is lost. Backup and stores are the same whichever dataset it was, so no restore can tell. [Newer paths](k12-long-name-not-recovered.md) do hold the whole name.

**Weighed.** A note beside each file would double the writes at the stores, and be wrong after a detachment. A file that went back into a dataset which it had left would be erased with it. Waiting for the backup before each answer would let its folder stop the catalogue. Neither was built. With `backup.to`, only the last seconds' files are concerned.

**Test.** `test_a_file_that_is_recovered_without_the_replaced_catalogue_is_back_in_its_dataset` in `tests/known/test_restores_and_imports.py` is expected to fail.
