# A network cut between a mover and a store left dark files

**Found by:** an independent check of a record of clients' requests, by a model

**How it showed:** The kernel delivered abandoned COPY requests after the cut healed, when their paths had been forgotten.

**Cause:** A path was kept for 6 s, and its token for an hour.

**Fix:** See [hung-source-leaves-dark-copies](hung-source-leaves-dark-copies.md). That also covers a request that a proxy or a
store holds.

**Cost:** As there.

**Test:** `tests/transfers/test_loose_paths.py`, `test_a_copy_that_its_store_makes_long_after_it_was_given_up_is_deleted`. The
table that it looks at is new, so it cannot run without the fix. Its script exited 0 afterwards. Its set-up now fails, as it waits for a DELETE
in the store's log and none comes. A copy that heals the cut after 150 s instead finds no dark file.
