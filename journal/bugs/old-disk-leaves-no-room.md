# A disk that was set aside left no room for its clone

**Found by** a model that read the code, as a lead.

**How it showed.** Not run on a full disk. By the code, a node whose disk was over half full could never be filled again.

**Cause.** `postgres.old` stayed whatever the room.

**Fix.** It is removed before a clone that would not fit beside it, if the primary has a synchronous standby, so that two disks
hold every write. Another catalogue's disk is never removed.

**Cost.** In that case nothing is left to look into.

**Test.** `tests/launcher/test_clone.py`, `test_a_disk_that_was_set_aside_makes_room_only_if_it_must_and_two_nodes_hold_all`, with
the free room faked. Seen to fail without the fix.
