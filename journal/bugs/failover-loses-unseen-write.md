# A failover that lost the last second's writes was not noticed

**Found by** an independent test of the new mechanism, by a model. It was never released.

**How it showed.** An erasure was undone, and the server failed over at once to a copy that lacked the undo. Every process lived on, found nothing missing, and lifted the doubt. That is just what an asynchronous standby loses.

**Cause.** Processes learnt how far the catalogue had come only at their heartbeats, and compared only after a start of the server.

**Fix.** Each also learns it from every transaction that it commits, and compares at every connection. One that finds any doubt starts afresh, since the ids that it remembers may mean other things.

**Cost.** One more statement in each write transaction, on a site's own server only.

**Test.** `tests/launcher/test_own_server.py`, `test_a_process_notices_the_loss_of_a_write_that_no_heartbeat_followed`.
