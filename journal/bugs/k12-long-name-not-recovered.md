# A file with a long name was not recovered

**Found by** an independent test of the known losses, by a model.

**How it showed.** After the catalogue was lost, `kestrel recover` could not name a confirmed file whose name had 210 characters.

**Cause.** A path kept only the first 200, since file systems allow 255 bytes for each part.

**Fix.** The rest goes into the name of the replica's folder. Such a path is recorded, as those in a dataset's folder are, so older replicas stay where they lie.

**Cost.** A row for each such replica, and up to a folder for each such file. Paths that are already written still lack the rest. A recovered file is still in no dataset: nothing that survives says which it was in.

**Not taken.** Refusing such names: Rucio allows 250 characters.

**Test.** `tests/audit/test_long_names.py`.
