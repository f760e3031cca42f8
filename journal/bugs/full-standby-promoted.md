# A node that was short of room before its promotion never handed over

**Found by** an independent test of failover, by a model.

**How it showed.** It stayed the primary, and writes failed, while both others had room.

**Cause.** A flag that was meant to stop full nodes passing the lead round was set whenever a full node saw another lead.

**Fix.** Each watchdog reports whether its disk has room, and a full primary hands over whenever its synchronous standby has.
If that is full too and the third node is not, its watchdog has Patroni restart it, for which Patroni first names the third.

**Cost.** A restart of the full standby.

**Test.** `tests/launcher/test_full_disk.py`, `test_a_node_that_was_short_of_room_before_it_became_the_primary_hands_over`. Seen
to fail without the fix. The reproducing script is clean. `test_the_lead_goes_to_the_third_node_if_both_others_are_short_of_room` was seen to fail
without the restart.
