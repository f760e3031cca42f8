# 500 idle connections kept everybody from signing in

**Found by:** an independent test of the fixes to the API and the import, by a model

**How it showed:** Ten addresses sent only the heads of sign-ins.

**Cause:** A sign-in took the room of ten calls before its body had come.

**Fix:** It takes that when it is about to be hashed. Some 5,000 idle connections from a dozen addresses would still fill the room
of callers with no token; connections are for a firewall to limit.

**Cost:** None.

**Test:** `tests/api/test_holding_room.py`, `test_a_sign_in_takes_its_room_only_once_it_has_come`. It failed without the fix. The
reproducing script now exits with 0.
