# `--set` outlived two changes of the cluster file

**Found by** an independent test of the fixes to nodes, by a model.

**How it showed.** The folder from `--set` was entered in the file, and later changed back. The backup stayed where it was.

**Cause.** [Our fix](redeploy-ends-backup-again.md) could not tell a plan that the machine had saved from a deployed one with the same value.

**Fix.** The saved plan lists the keys that `--set` has overridden. A deployed one does not.

**Cost.** None.

**Test.** `test_it_ends_once_the_file_has_taken_it_over` in `tests/unit/test_own_options.py`.
