# Deploying again ended a backup that was begun with `kestrel up --set`

**Found by:** an independent test of earlier leads, by a model

**How it showed:** No more cuts, and "All is well".

**Cause:** A deployment writes each machine's plan anew.

**Fix:** What `--set` changes on a deployed machine is also kept in `options.json`, and holds unless the cluster file names it. A
backup whose setting is merely dropped, as one set under version 0.2 would be, stays in the status as failing.

**Cost:** Ending a backup takes `backup.to = ""`.

**Test:** `tests/launcher/test_backup_faults.py`, `test_a_new_deployment_ends_no_backup_unnoticed`. It failed without the fix. The
reproducing script is clean afterwards.
