# A node that was short of room before its promotion never handed over

**Found by** an independent test of failover, by a model.

**How it showed.** It stayed the primary, and writes failed, while both others had room.

**Cause.** A flag that was meant to stop full nodes passing the lead round was set whenever a full node saw another lead.

**Fix.** Each watchdog reports whether its disk has room, and a full primary hands over whenever its synchronous standby has.

**Cost.** None. With both of those full, the lead stays where it is.

**Test.** `tests/launcher/test_full_disk.py`, `test_a_node_that_was_short_of_room_before_it_became_the_primary_hands_over`. Seen
to fail without the fix. The find's script is clean.
