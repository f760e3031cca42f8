# Bytes at signed paths had no payer, and waited for an audit

**Found by:** the project's own tests

**How it showed:** Bytes of `--register-after-upload` that were never registered stayed at the store.

**Cause:** An early path's record was dropped with no DELETE, and a URL could be signed to outlast it.

**Fix:** Signing makes it a loose path, so whatever lies at or beneath it goes when its record ends, after a day. A URL ends with
the record. An ordinary upload's path is watched until its token ends. This bounds the time and not the size: no token can bound a
PUT, so a cap on the number of paths would bound nothing, and there is none.

**Cost:** A row and a look-up for each early path.

**Test:** `tests/transfers/test_loose_paths.py`, `test_what_is_written_early_and_never_registered_goes_when_its_record_ends` and
`test_a_clients_path_is_watched_until_its_token_has_ended`. The table that it looks at is new, so it cannot run without the fix.
`test_unbooked_bytes.py` shows that the size is not bounded, as an expected failure.
