# A written-off file could not be sent again to its closed dataset

**Found by** an independent test by a model, on a running cluster.

**How it showed.** `kestrel upload FILE --dataset CLOSED` repaired a lost file, but after its write-off was refused: the dataset is closed. So was `kestrel register`.

**Cause.** The file was no longer a member, so the upload counted as an addition.

**Fix.** An upload that names a closed dataset which the write-off remembers goes on without it. The file is put back once it has arrived, so a failed upload leaves the dataset's rules met.

**Test.** `test_it_can_be_sent_again_to_its_closed_dataset_and_to_no_other` in `tests/audit/test_write_offs.py`.
