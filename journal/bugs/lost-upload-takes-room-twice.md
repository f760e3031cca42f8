# A pending upload that its store lost took its room twice

**Status: fixed.**

**Found by** an independent check of a record of calls, by a model. Version 0.4 has it too.

**How it showed.** Two uploads of 40 kB were pending at a store of 100 kB, which then lost its mount. Afterwards `used_bytes` was 160 kB, and the empty store refused every upload.

**Cause.** An upload that is sealed by a move books its size once. When it is lost, both its paths stay on record, since a rescue looks at each. Both were booked, with no check of room.

**Fix.** A move leaves the bytes at one path at most. So the client's path, which becomes the bad replica, keeps the room, and the final path takes none. It stays on record, and is rescued or deleted as before.
An upload that is sealed by a copy has booked two sizes from its start, and is unchanged.

**Cost.** None is known. The bad replica keeps its room until it is replaced, like any other.

**Test.** `test_a_pending_upload_that_is_lost_takes_no_more_room_than_it_had` in `tests/transfers/test_saving.py`, which failed without the fix.
