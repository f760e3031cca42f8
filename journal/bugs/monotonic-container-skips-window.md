# An erasure struck with no new window when its monotonic container was erased

**Found by** reading the code beside a bug of the same kind, by a model.

**How it showed.** The container held the dataset's erasure up until a moment before that was due.

**Cause.** Erasing a container noted no release of its members.

**Fix.** Erasing a monotonic one does.

**Cost.** None.

**Test.** `tests/catalogue/test_windows.py`, `test_a_window_starts_anew_when_a_monotonic_container_that_held_it_up_is_erased`. It failed
without the fix.
