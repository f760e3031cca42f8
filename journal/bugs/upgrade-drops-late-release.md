# A file that was released late under 0.1 got no window of its own

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** It was deleted 26 s after its release, with a window of 60 s.

**Cause.** Migration 0008 took from the history only what concerned the erased DIDs themselves.

**Fix.** Migration 0090 takes the releases of files too.

**Cost.** The upgrade reads the history since the oldest open window of 0.1, if there is one.

**Test.** `tests/launcher/test_old_orders.py`, `test_an_inherited_delete_after_lapses_and_a_file_that_was_released_late_gets_its_window`. It
failed without the fix. The reproducing script no longer shows the bug.
