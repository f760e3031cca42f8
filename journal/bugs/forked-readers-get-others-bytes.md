# Forked readers of `kestrel://` got each other's bytes

**Found by:** a model that tested 0.6

**How it showed:** Children of a process that had read something shared its TLS connection to a store, and whichever read first got the answer.

**Cause:** curl's handles were kept by thread id, which a child shares with its parent.

**Fix:** `PerProcess` holds each piece of state that a child must not share: curl's handles, the API's connections, the pool of threads and the sign-in's lock.

**Cost:** None.

**Test:** `tests/cli/test_filesystem.py`, `test_a_forked_worker_has_its_own_connections_threads_and_locks`.
