# A database in LATIN1 was accepted

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** `deletion pause --reason` with Japanese text failed as "too large", and paused nothing.

**Cause.** The encoding was not looked at, and a restore took the server's default.

**Fix.** No catalogue is founded in such a database. A restore always makes one in UTF-8, which is also how an existing one is
converted. Until then it opens as before, and the refusal names the encoding.

**Cost.** A restored database has the locale C, like those that Kestrel founds.

**Test.** `tests/launcher/test_operators_slips.py`, `test_no_catalogue_is_founded_in_a_database_that_cannot_hold_all_text`. Seen
to fail without the fix.
