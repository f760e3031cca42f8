# Bytes at signed paths had no payer, and waited for an audit

**Fixed, but for [writes that are never registered](unregistered-bytes-stay-unpaid.md).** An upload that outgrows its size fails at the first look and goes at once. Unregistered paths are measured, and no more are given out once they pass the quota. Their bytes are [left to the audit](no-register-upload-succeeds-and-is-deleted.md). That a URL bounds no size [no server can mend](../upload-attempts.md#what-no-server-can-mend). Tests: `transfers/test_unbooked_bytes.py`, and `test_an_upload_that_outgrows_its_file_goes_at_the_first_look`. The rest of this page is from before [the attempt's record](../upload-attempts.md).

**Found by:** the project's own tests

**How it showed:** Bytes of `--register-after-upload` that were never registered stayed at the store.

**Cause:** An early path's record was dropped with no DELETE, and a URL could be signed to outlast it.

**Fix:** Signing makes it a loose path, so whatever lies at or beneath it goes when its record ends, after a day. A URL ends with
the record. An ordinary upload's path is watched until its token ends. One that went on growing used to be waited for without end,
and now only until it passes its file's size.

**Why the size stays unbounded:** The bytes go from the client to the store, which knows only the token. A WLCG token has a path, an operation and
a time, and no size. Kestrel can learn of bytes only by a look after they have landed, and after a deletion the same URL writes them again. So looks
and a cap on the number of paths would bound nothing. The only bound is to carry every upload through Kestrel, which gives up direct writes.

**Cost:** A row and a look-up for each early path.

**Test:** `tests/transfers/test_loose_paths.py`, `test_what_is_written_early_goes_when_its_writer_gives_it_up` and
`test_a_clients_path_is_watched_until_its_token_has_ended`. The table that it looks at is new, so it cannot run without the fix.
`test_upload_safety.py`, `test_an_upload_that_has_outgrown_its_file_is_not_waited_for`, failed without its fix.
`test_unbooked_bytes.py` shows that the size is not bounded, as an expected failure.
