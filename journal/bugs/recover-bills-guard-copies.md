# `kestrel recover` turns guard copies into copies that their owner pays for, for a week

**Open.** No fix has been tried.

**Found by** an independent test of restores, by a model.

**Harm:** broken promise: an account is put over its limit, and its uploads are refused. **Promise:** UP6: a guard copy costs no quota, and goes once the upload has settled and its rules are met.

**What it takes:** Plain use: a restore while new uploads still have guard copies, which is their first 10 minutes. Then the manual's steps.

**Expected:** As before the restore, mei uses 200 of 300 bytes, and the guard copies go.

**Got:** With her rule stated again and deletion resumed, she has 200 bytes used and 200 held. An upload of 50 bytes gets `InsufficientAccountLimit`.
The guard copies were still there after three settling times. By the code they stay for `upload.keep`, 7 days. `kestrel quota list` meanwhile shows 100 bytes left.

**Cause:** `launcher/recovery.py`, `_replicas`, takes every available replica, wanted or not. `catalogue/lifecycle/adoption.py`, `_admit`, gives each the `keep_until` of an upload, and so its owner pays.
backup.md says that an unwanted copy is kept, but not that it is billed.

**Runs:** 2 of 2. **Control:** If the guard copies have gone before the restore, all is as before.

**A fix to try:** Recover a copy that had no payer as one that has none.

**Test.** `tests/known/restore/recover-bills-guard-copies.py`, which is expected to fail.
