# `kestrel check` said that a last copy was deleted while rescued bytes waited for tape

**Found by:** a test that failed once, and a reading of the code, by a model

**How it showed:** A lost file's bad replica was found good in a tape's buffer. Until it was on tape, "no last copy was deleted" had a breach.
If it failed again, the breach stayed.

**Cause:** The invariant asked for a replica that is available or bad, and this one was `archiving`. A second failure made it a leftover.

**Fix:** The invariant takes a verified copy that is `archiving` too. One of a lost file that fails becomes bad again, and so keeps a bad replica's protection.

**Cost:** None.

**Test:** `tests/transfers/test_upload_safety.py`, `test_a_lost_file_keeps_a_bad_replica_until_its_rescued_bytes_are_on_tape`. It failed without the fix.
