# A primary that died while its standbys changed roles was not replaced

**Fixed.**

**Found by** a model, from reading, and shown on a deployed cluster.

**How it showed.** The synchronous standby's link was slowed until it lost its role. With the primary killed 0, 0.3 or 1 s into the change, writes waited for its return. Killed 2.5 s into it, or before it, the primary was replaced.
None of 978 writes that were acknowledged around those five kills was lost.

**Cause.** Patroni takes the old name out of `/sync`, lets the other standby confirm, sleeps for 2 s, and only then names that one. Meanwhile neither is known to hold every write, so waiting is right.

**Fix.** Commits wait for both for a moment, and [the name moves in one step](../replacing-a-standby.md). The reproducing script, which kills the primary as the other begins to confirm, then had writes again.

**Test.** `tests/launcher/test_confirming.py` and `test_replacing_a_standby.py`.
