# A clock that was put back turned an everyday deadlock into a long hang

**Found by** an independent check of a record against every promise, by a model.

**How it showed.** The primary's clock went back an hour while two sessions were deadlocked. `GET /rules/` gave everyone 503 until the cluster was restarted.

**Cause.** Kestrel leaves deadlocks, long waits and frozen callers to PostgreSQL's timers, and those are due at a time of day. A session that waits does not notice that its caller has gone.

**Fix.** Each process compares the server's time of day with its own steady clock. When that has gone back, it ends those of Kestrel's transactions that began in the future and wait for a lock or for their caller. They are tried again.

**Cost.** A few sound transactions are repeated at such a step. One more statement when a process starts.

**Test.** `tests/faults/test_clock.py`, `test_a_deadlock_ends_although_the_clock_is_put_back_before_postgresql_looks_for_it`.

**Tried or weighed.** Ordering the locks of this one deadlock would have left the others, and frozen callers.
