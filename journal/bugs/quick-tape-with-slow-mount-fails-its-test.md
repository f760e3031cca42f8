# A tape that archives at once and mounts slowly failed its test

**Fixed.**

**Found by:** an independent test of the fixes to early writes and stores' tests, by a model

**How it showed:** A sound stand-in archived each file before the next request, and took 45 s to mount. It failed `kestrel store test`, and so got no rules.

**Cause:** [The test stages its file](distant-tape-always-fails-its-test.md), but waits only 30 s for that.

**Fix:** A step whose file is still being recalled is [not tested](../untried-steps.md), which is no failure. A recall that is refused or fails still fails the step.

**Cost:** Such a tape can pass without having been read.

**Test:** `tests/drivers/test_tape_selftest.py`, `test_a_slow_mount_leaves_steps_untried_and_fails_none` and the next.
