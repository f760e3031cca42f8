# `--sync off` changed nothing at an XRootD with the checksum program

**Fixed.** Version 0.6 has the bug.

**Found by** a model that tested 0.6 on its own processes.

**How it showed.** An upload was confirmed at once on storage that ignores `fsync`, and a power cut lost it.

**Cause.** Only the request over `root://` heeded the setting.

**Fix.** No answer of such a store counts as synced, and all that plans on the program's syncs asks `Store.syncs_when_summing`.

**Cost.** Its uploads take a guard copy or settle, as the setting says.

**Test.** `tests/transfers/test_failed_syncs.py`, `test_no_sync_is_believed_at_a_store_where_it_is_off`.
