# `kestrel recover` passes over a file's only copy, since the backup lists one that is gone

**Found by** an independent check of a record against the promises, by a model. It is partly fixed, and still open.

**How it showed.** A file moved from A to B and back after the backup, and so had a new path at A. After the restore, `recover` registered nothing, said nothing and exited with 0. Downloads failed.
The file was then found lost, and could be written off with its good bytes at A. That showed at a store that gets `verify.patience`, and at any whose dump came after `recover`.

**Cause.** The restored catalogue lists the dead path, so the good one is refused as "is at A already". That refusal was passed over if the catalogue listed any copy, which after a restore is only the backup's word.

**Fix.** Unless a store shows a listed copy, `recover` names the file and its path. A repeat registers the copy once the dead path is unlisted, which serves a store that gives no dumps.
The write-off is refused: see [write-off-after-restore](write-off-after-restore.md).

**Still open.** `recover` does not register the good path at once, and exits with 0. The file cannot be read until the dead path is found lost, which may take `verify.patience`, and then `recover` is repeated or a dump is judged.

**Cost.** A request for each copy that is passed over.

**Test.** In `tests/launcher/test_restore_keeps.py`, `test_a_newer_copy_is_named_while_the_listed_one_is_gone`. Its first form, which wanted the command to fail, failed without the fix.
`test_a_copy_that_was_made_anew_at_its_store_is_recovered_at_once` is expected to fail.

**Tried, or left.** A first test judged dumps after a second, so the file came back by itself and no loss showed. That proved only that the copy is not cleaned up as a dark file: the default `audit.grace` left three days for a write-off.
Failing the command made its status depend on how far the audit had come.
`recover` does not unlist the dead path, since only the verifier judges a "not found", and a file may have only one available replica at a store.
