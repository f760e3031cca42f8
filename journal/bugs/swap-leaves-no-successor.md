# A primary that died while its standbys changed roles was not replaced

**Open.** No fix has been tried.

**Found by** a model, from reading, and shown on a deployed cluster.

**How it showed.** The synchronous standby's link was slowed until it lost its role. With the primary killed 0, 0.3 or 1 s into the change, writes waited for its return. Killed 2.5 s into it, or before it, the primary was replaced.
None of 978 writes that were acknowledged around those five kills was lost.

**Cause.** Patroni takes the old name out of `/sync`, lets the other standby confirm, sleeps for 2 s, and only then names that one. Meanwhile neither is known to hold every write, so waiting is right.

**What may mend it.** Let both confirm for a moment, and name both, as Patroni does for two synchronous standbys. But `View.synchronous`, the disk check and the succession all take it that one is named, and they guard acknowledged writes.

**Test.** `tests/known/failover/swap-leaves-no-successor.py`, an expected failure. It needs root.
