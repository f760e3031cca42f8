# A restore brought back a cancelled `--dead` drain, and good bytes were written off

**Found by** a lead from an independent check of clients' records, by a model.

**How it showed.** In the test. A store was drained as dead at the backup, and the drain was cancelled afterwards. After the restore, a write-off was accepted while the store was silent, though it had the file's bytes.

**Cause.** `--dead` tells of a site as it is now, and the restore took the backup's word for it.

**Fix.** The restore takes `--dead` off every drain before the swap, and names each store. The drain itself goes on, with means that keep every promise.

**Cost.** For a store that is still dead, the administrator repeats the drain with `--dead`, also after `--trust-backup`.

**Test.** `test_a_store_that_was_dead_at_the_backup_is_not_believed_to_be_so_now` in `tests/launcher/test_restore_keeps.py`. It failed without the fix.

**Tried, or left.** Taking the replaced catalogue's word, as for downtimes, would spare that command, but needs a second rule for when there is none.
