# The import left out the replicas at an RSE that users may not read

**Found by:** an independent test of the clients, by a model

**How it showed:** It exited with 0, and the rules wrote the whole store again.

**Cause:** Only replicas with a URL were walked.

**Fix:** Every replica whose state is AVAILABLE is walked. Its path comes from `lfns2pfns` if need be, and else it is reported.
That call has met only a mock.

**Cost:** One call to Rucio for each such replica.

**Test:** `tests/audit/test_import_again.py`, `test_a_replica_is_taken_however_rucio_lets_users_read_it`. It failed without the
fix. The reproducing script now exits with 0.
