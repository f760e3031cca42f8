# A clone waited for ever for a frozen primary

**Found by** an independent test of failover, by a model.

**How it showed.** The standby was promoted and had nobody to confirm a commit, since the third node went on waiting.

**Cause.** `pg_basebackup` and `pg_rewind` have no time limit, and Patroni does not cancel them when the leader changes.

**Fix.** The watchdog ends a clone or rewind whose source is not the present leader, or that has done nothing for 15 minutes.
Their connections have keepalives, which find a source that has restarted.

**Cost.** A rewind that is ended costs a clone.

**Test.** `tests/launcher/test_stuck_processes.py`, `test_a_clone_from_a_primary_that_freezes_begins_again_from_the_next`. Seen to
fail without the fix. The reproducing script looked for the clone in the data folder. A copy that looks in the draft, and is otherwise
the same, is clean. Writes resumed after 20 s. No test covers the rewind or the 15 minutes.
