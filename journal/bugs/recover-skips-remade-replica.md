# `kestrel recover` passes over a file's only copy, since the backup lists one that is gone

**Found by** an independent check of a record against the promises, by a model.

**How it showed.** A file moved from A to B and back after the backup, and so had a new path at A. After the restore, `recover` registered nothing, said nothing and exited with 0. Downloads failed.
The file was then found lost, and could be written off with its good bytes at A. That showed at a store that gets `verify.patience`, and at any whose dump came after `recover`.

**Cause.** The restored catalogue lists the dead path, so the good one is refused as "is at A already". That refusal was passed over if the catalogue listed any copy, which after a restore is only the backup's word.

**Fix.** If a path is refused for a listed one that the store does not show, `recover` unlists that one and registers the path. Unlisting needs no proof: the old bytes go only once
the new copy has passed as a witness. If a path is passed over for another reason, and no store shows a listed copy, it is named and the listed copies are probed.

**Cost.** A request for each copy that is passed over, and the events of a loss and a recovery.

**Test.** `test_a_copy_that_was_made_anew_at_its_store_is_recovered_at_once` in `tests/launcher/test_restore_keeps.py`, which failed before.

**Tried, or left.** A first test judged dumps after a second, so the file came back by itself and no loss showed. That proved only that the copy is not cleaned up as a dark file: the default `audit.grace` left three days for a write-off.
Failing the command made its status depend on how far the audit had come.
The first fix only named the path, in the belief that only the verifier may unlist. Recording it as a leftover and probing the listed one was weighed too. At a cluster the file would then stay unreadable for `verify.patience`.
