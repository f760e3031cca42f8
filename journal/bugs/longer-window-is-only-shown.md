# A longer undo window was shown, and not kept

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After `erasure.window` was raised to 30 days, the list said so, and the last copy went at the old time.

**Cause.** The list and the expirer each worked the end out in their own way.

**Fix.** Both use `window_end`. An open window grows with the setting, and never shrinks.

**Cost.** None.

**Test.** `tests/catalogue/test_windows.py`, `test_an_open_window_grows_with_the_setting_and_ends_when_it_is_shown_to`. It failed without
the fix. The reproducing script no longer shows the bug.
