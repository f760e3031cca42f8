# `kestrel recover` silently passed over a file's only copy, since the backup listed one that was gone

**Found by** a lead from an independent check of clients' records, by a model.

**How it showed.** In the test. A file moved from A to B and back after the backup, and so had a new path at A. After the restore, `recover` registered nothing and said nothing. The only listed path was gone.

**What did not show.** The lead feared that the real copy would go as a dark file. With dumps, approvals and deletion resumed, it stayed, and the file could be downloaded again, at a store that is believed at once and at one that gets `verify.patience`.
A store's dark files wait until its missing replicas are probed, and the copy of a lost file is then adopted.

**Cause.** A refusal such as "is at A already" was passed over if the catalogue listed any copy. After a restore that is only the backup's word.

**Fix.** Unless a store shows a listed copy, `recover` names the file and its path. A repeat registers the copy once the dead path is unlisted, which serves a store that gives no dumps.

**Cost.** A request for each copy that is passed over.

**Test.** `test_a_newer_copy_is_named_while_the_listed_one_is_gone` in `tests/launcher/test_restore_keeps.py`. Its first form, which wanted the command to fail, failed without the fix.

**Tried, or left.** Failing the command made its status depend on how far the audit had come, though the audit mends the file by itself.
`recover` does not unlist the dead path, since only the verifier judges a "not found". Where a data server may be away, the file is thus unreadable for `verify.patience`.
