# One storage passed for two if its doors cached folders

**Found by** an independent test of the fixes to caches and markers, by a model.

**How it showed.** Two real XRootD servers served one folder, each through a mount that caches listings. Both stores stayed on, and a rule for two sites was OK on one disk.

**Cause.** A fix for [copied markers](copied-marker-switches-off-original.md) believed that a new folder would show at once at a second name.

**Fix.** That fix was undone.

**Cost.** A copied marker switches a store off again.

**Test.** `test_a_second_name_is_found_though_its_door_shows_no_new_folder` in `tests/audit/test_overlap.py`.
