# 64 idle connections with no token made the API refuse everybody

**Found by:** an independent test of the API, by a model

**How it showed:** Every call got 503 while two addresses announced chunked bodies.

**Cause:** A body was charged by its announced size, any two parties could fill the room, and callers with no token drew on all of
it.

**Fix:** A body is charged as it arrives. A party gets more only while it has less than is free, and callers with no token share
half of the room.

**Cost:** A large call can be refused with 429 or 503 half-way through its body. Thousands of connections from many addresses can
still hold up sign-ins.

**Test:** `tests/api/test_holding_room.py`, `test_bodies_that_are_announced_and_never_sent_keep_nobody_out`. It failed without the
fix. The reproducing script now exits with 0.
