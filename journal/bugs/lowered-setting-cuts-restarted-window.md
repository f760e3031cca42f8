# Lowering `erasure.window` cut short a window that had started anew

**Found by:** an independent test of erasure, by a model.

**How it showed:** A file joined a dataset in its window, and the setting was lowered. The file was deleted 29 s before the date shown.

**Cause:** A restart is a moment with no length, and today's setting was added to it.

**Fix:** `former_windows` keeps each value that was lowered, with its last moment. `window_after` gives every start the longest value since, be it a file's release, a right gained or a restore.

**Cost:** A look-up for each former value when a window is shown or due. A lowering under 0.4 has left no record.

**Test:** `cells/test_waits.py`, `test_lowering_the_setting_shortens_no_window_that_started_anew`. It failed without the fix.

**Not chosen:** A length in each restart's row. Three tables would need it, and a raise that is taken back would still shorten windows.
