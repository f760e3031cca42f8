# Deploying the same file again ended a backup that was begun with `--set`

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** No more cuts, and "All is well".

**Cause.** [The earlier fix](redeploy-stops-backup.md) let `--set` hold unless the file named the key. The file must now name `backup.to`.

**Fix.** `options.json` also keeps what the file said at the time, and `--set` holds until that changes.

**Cost.** An unchanged `backup.to = ""` no longer ends such a backup. `--set backup.to=` does.

**Test.** `tests/unit/test_own_options.py`.
