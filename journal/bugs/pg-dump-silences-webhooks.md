# After a move by pg_dump, webhooks fell silent and said "ok"

**Found by** a model that drilled operations.

**How it showed.** After a major upgrade by `pg_dump`, a webhook got no new event, and the feed left out all earlier ones.

**Cause.** The feed is ordered by transaction id, and the new server's ids began low again.

**Fix.** The first connection to a new server sees whether stored ids lie in its future. If so no process is let in until `kestrel up` or `kestrel migrate` has numbered them anew, as a restore does.

**Cost.** That rewrites the history once, and the feed's cursors expire.

**Test.** `tests/launcher/test_own_server.py`, `test_webhooks_and_the_feed_go_on_after_pg_dump_into_a_younger_server`.
