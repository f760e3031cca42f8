# A backup's end counted as read although its load had failed

**Found by** a reading of the code, by a model.

**How it showed.** The load of the latest moment failed without a word. A second restore did not try again, and listed no newer file.

**Cause.** The cuts were recorded once they had been replayed and dumped.

**Fix.** They are recorded only if that dump was loaded, migrated, and could say who had access. Otherwise the restore says why not.

**Cost.** If the backup's end holds damage that cannot be loaded, each restore from that series is as wary as the first.

**Test.** `tests/launcher/test_restoring_further.py`, `test_a_latest_moment_that_could_not_be_loaded_is_read_again`. Seen to fail without the fix.
