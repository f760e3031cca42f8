# A server's default isolation level broke every gate

**Found by:** an independent test of real set-ups, by a model

**How it showed:** With `repeatable read`, quotas were passed and containers got inside each other.

**Cause:** Gates lock and then read again, which needs a snapshot for each statement. Sessions did not ask for that.

**Fix:** Every session, the migration's too, pins `read committed`.

**Cost:** None.

**Test:** `tests/catalogue/test_database.py`,
`test_a_statement_sees_what_was_committed_before_it_whatever_the_servers_default_isolation`. It failed without the fix. The reproducing
script now exits with 0.
