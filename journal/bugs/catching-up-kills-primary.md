# A standby that caught up across a failover had the healthy primary killed

**Found by:** an independent test of the fixes to failover and backup, by a model

**How it showed:** The watchdog ended the primary for a stuck WAL sender, and calls failed for 2 to 7 s.

**Cause:** The fix of paused-walsender watched senders in every state. One is idle, with no replies, while its standby replays to
the end of a timeline.

**Fix:** Only senders that are sending are watched.

**Cost:** A sender that is paused in another state is ended after 60 s.

**Test:** `tests/launcher/test_stuck_processes.py`,
`test_a_sender_that_is_idle_until_its_standby_has_replayed_a_timeline_is_not_watched`. It failed without the fix. The reproducing
script now exits with 0.
