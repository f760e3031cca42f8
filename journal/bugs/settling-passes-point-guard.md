# `--settling 1.000d` was read as one day

**Found by** an independent test of the core, by a model.

**How it showed.** `store set` and grid files took a `settling` whose point could mark thousands, which is refused for other durations.

**Cause.** [An earlier fix](old-setting-stops-upgrade.md) made its parser take all that a release had stored, and put the refusal back only for settings.

**Fix.** `parse_grid_file`, through which both come in, refuses it. A stored plan does not pass there.

**Cost.** A grid file with `settling = "3.500d"` must say `3.5d`.

**Test.** `test_and_one_with_such_a_settling` in `tests/catalogue/test_old_settings.py`.
