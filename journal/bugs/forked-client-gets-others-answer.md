# Processes that inherited a client got each other's answers

**Found by:** an independent test of the clients, by a model

**How it showed:** `files` gave another dataset's files.

**Cause:** Idle connections were reused whichever process had opened them.

**Fix:** A process uses only its own.

**Cost:** None.

**Test:** `tests/cli/test_transport.py`, `test_a_process_does_not_use_a_connection_that_it_has_inherited`. It failed without the
fix. The reproducing script exits with 0, but often did so before.
