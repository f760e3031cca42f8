# `kestrel recover` stops at once if a replaced catalogue names a store that is gone, and no file gets back into its dataset

**Open.** No fix has been tried.

**Found by** an independent test of restores, by a model.

**Harm:** crash; broken promise. **Promises:** K11, RC4.

**What it takes:** Plain use. A restore and a recovery. Later a store is drained and removed. Later another restore, while the first replaced database is still kept.
By reading, one restore is enough if a store that is newer than the backup is not added again, say because it is dead or was the mistake.

**Expected:** The newer files, which lie at another store, go back into their dataset. What cannot be recovered is listed.

**Got:** "Error: There is no store 'C'." and exit code 1, on every run. `lost-DATE.csv` does not name C, so step 1 gives no hint. The dataset is not made again. Dark files are not looked at either.

**Cause:** `launcher/recovery.py`. `_adopt` catches the refusal, but `_register` then always calls `_unlist_stale`, whose first line is `grid.store_named(name)`. It raises out of the whole command, before any membership.

**Runs:** 2 of 2. **Control:** With C drained but not removed, both files come back.

**A fix to try:** Pass over a store that is gone, and report only those of its files that have no other copy.

**Test.** `tests/known/restore/recover-stops-at-removed-store.py`, which is expected to fail.
