# The look for links missed paths that need an escape

**Found by:** an independent test of the fixes to restores and failover, by a model.

**How it showed:** With a partition away, sound adopted files with `=`, `+` or an accent in their paths were unlisted at once.

**Cause:** XRootD does not decode the destination of a rename.

**Fix:** It is sent as it is.

**Cost:** None.

**Test:** `drivers/test_real_storage.py`, `test_a_link_is_seen_under_any_name_and_a_refusal_to_say_leaves_it_open`, which failed
without the fix.
The reproducing script is clean.

**Tried and failed:** Without a query after it, XRootD trims a last letter that is not ASCII.
