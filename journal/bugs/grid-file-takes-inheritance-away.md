# An unchanged grid file takes away what an heir inherited

**Found by** an independent reading of the manual, by a model.

**How it showed.** After a retirement, applying a file that listed the heir's `scopes` or `quotas` gave the inherited scopes to root, and cut the limits back.

**Cause.** Those lists are complete, and nothing told a file from before the retirement.

**Fix.** A handover notes what the heir gained (migration 1486). A file that leaves out such a scope, or has such a limit at its old size or not at all, is refused. Once a file has allowed for a gain, the note goes.

**Cost.** The operator must bring the file up to date, as for the leaver's name. Retirements under 0.4 have no note.

**Test.** `tests/catalogue/test_stale_grid_files.py`.
