# A restore brought back a removed store, subscription and rule without a word

**Found by:** an independent test of the fixes to restores and failover, by a model.

**How it showed:** The list of losses was empty.

**Cause:** Only what the replaced catalogue has was looked for in the backup.

**Fix:** The reverse is listed too.

**Cost:** One more pass over the rules.

**Test:** `launcher/test_restore_keeps.py`, `test_what_was_removed_since_and_comes_back_is_listed`, which failed without the fix.
The reproducing script is clean.
