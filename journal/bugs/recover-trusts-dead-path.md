# `kestrel recover` passed over a file's only copy, since the backup listed one that was gone

**Found by** a lead from an independent check of clients' records, by a model.

**How it showed.** In the test. A file moved from A to B and back after the backup, and so had a new path at A. After the restore, `recover` registered nothing, named nothing and exited with 0. The only listed path was gone.
No bytes were seen to be deleted. By the code, a dump makes the new path a leftover of its file, which goes only after a witness. Without a dump, the file is found lost and can be written off.

**Cause.** A refusal such as "is at A already" was passed over if the catalogue listed any copy. After a restore that is only the backup's word.

**Fix.** It is passed over only if a store shows a listed copy. Otherwise the file is named, and the command fails. A repeat registers the copy once the dead path is unlisted.

**Cost.** A request for each refused copy. The command also fails while the listed copies' stores are away.

**Test.** `test_a_newer_copy_is_not_passed_over_for_a_listed_one_that_is_gone` in `tests/launcher/test_restore_keeps.py`. It failed without the fix.

**Tried, or left.** `recover` does not unlist the dead path itself, since only the verifier judges a "not found". Where a data server may be away, that takes `verify.patience`.
