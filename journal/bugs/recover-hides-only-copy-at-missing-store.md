# `kestrel recover` said nothing of a file whose only bytes were at a store that the catalogue lacked

**Found by** an independent test of the launcher's fixes, by a model. It was never released.

**How it showed.** After the backup, a store was added and an old file was moved there. Run straight after the restore, the command succeeded and named nothing.

**Cause.** The fix of [recover-stops-at-removed-store](recover-stops-at-removed-store.md) took the backup's word that the file had another copy.

**Fix.** Such a file is reported unless a store shows one of its listed copies.

**Cost.** A look at a store for each such file. One whose other stores are all down is reported too.

**Test.** `tests/launcher/test_recovering_as_it_was.py`, `test_a_store_that_is_gone_costs_only_the_files_that_no_other_has`.
