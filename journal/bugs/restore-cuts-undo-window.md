# A restore brought back a nearly spent undo window

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An erasure was undone and asked for again. After a restore it became final 81 s before the time that its owner had been
given.

**Cause.** The restore took any erasure that had begun in both catalogues for the same.

**Fix.** A restore starts all windows anew, by one time beside the clock. That needs nothing of the replaced catalogue.

**Cost.** Erasures end up to a window later after a restore.

**Test.** `tests/catalogue/test_windows.py`, `test_a_restore_starts_every_window_anew`. It failed without the fix. The reproducing script no
longer shows the bug.
