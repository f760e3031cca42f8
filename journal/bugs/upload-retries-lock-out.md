# Repeats during an outage locked a file out of its store for an hour

**Found by:** an independent test of the clients, by a model

**How it showed:** After 17 repeats on exit code 75 the file had 50 open uploads, and was refused though the store was back.

**Cause:** Each try opened an attempt, even at a store that was known to be down.

**Fix:** A file that has an open upload at a store that is down is refused with the detail `store_away`, and nothing is opened.
(`ServiceUnavailable` was tried first: it fails the whole call, which the client then repeats for a minute.) The client counts
that as unanswered. Programs that do not ask for this [get more attempts first](old-client-exits-1-at-silent-store.md).

**Cost:** A repeat is refused for the seconds that Kestrel takes to see that the store is back.

**Test:** `tests/transfers/test_upload_copies.py`, `test_repeats_at_a_store_that_is_down_use_up_no_attempts`. It failed without
the fix. Its script exited 0 afterwards.
