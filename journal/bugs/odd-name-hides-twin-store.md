# One Latin-1 name hid that two stores were the same storage

**Found by:** an independent test on real servers, by a model

**How it showed:** Both names of one XRootD stayed on, and two copies lay in one folder.

**Cause:** XRootD lists a name's raw bytes, so the XML could not be parsed, and the survey swallowed the error.

**Fix:** What XML cannot hold is replaced before parsing. A store that cannot be surveyed for another reason is logged, but is not
yet a problem in the status.

**Cost:** None.

**Test:** `tests/drivers/test_odd_names.py`, `test_one_odd_name_hides_no_other_in_a_listing`. Seen to fail without the fix. The
reproducing script is clean.
