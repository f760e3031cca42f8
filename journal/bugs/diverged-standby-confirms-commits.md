# A standby that was past the fork confirmed commits that it lacked

**Found by:** a model, in the logs of the fault test's seed 28101. Another model showed it.

**How it showed:** The third node had WAL that the new primary never got, and was yet to be rewound. It followed the new primary, which acknowledged
192 writes that were on no second disk. Losing the primary's disk in those seconds would have lost them.

**Cause:** Until a synchronous standby is named, `synchronous_standby_names` was `*`. Such a standby asks for the old timeline, from the start of the fork's
segment, which PostgreSQL serves. Its WAL receiver first reports the position to which it has replayed, and the primary compares that with its commits' positions,
whatever the timeline. So up to one segment of WAL counted as confirmed. Patroni too chooses the synchronous standby by position.

**Fix:** `launcher/ha/confirming.py` puts, in the place of `*`, one standby that is streaming the primary's own timeline, or `nobody`. Patroni chooses only among
such standbys. While nobody is named, the primary looks for one every 50 ms.

**Cost:** A failover takes up to 50 ms and one reload of the settings longer, by design; we did not measure it. A new primary commits nothing until its Patroni has
seen a standby, and one whose only standby changes needs its Patroni for that too.

**Test:** `tests/launcher/test_failover.py`, `test_a_spare_that_is_past_the_fork_confirms_nothing`. It failed without the fix.
It pauses the third node's Patroni to hold the rewind off, and points that node at the new primary in its place.

**Not chosen:** Switching to a new segment at each promotion. That must come before any client's first commit, and the services' role may not do it.
