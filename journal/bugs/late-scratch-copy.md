# A paused verifier's or reaper's late copy could stay dark

**Found by:** a reading of the code, by a model

**How it showed:** A copy within a store was sent however long its maker had been paused, also after its path had been deleted and watched
to the end.

**Cause:** Only movers had [a deadline](KP5-late-copy-of-a-dead-mover.md) for sending a copy.

**Fix:** A scratch copy, pulled or relayed, is sent only within 10 minutes of the time up to which its row is known to be kept. Each renewal
that finds the row moves that on, so a long wait for a slot costs nothing. A forgotten path is watched for those minutes longer.

**Cost:** 10 minutes more of watching for each path that Kestrel wrote and never listed.

**Test:** `tests/transfers/test_loose_paths.py`, `test_no_scratch_copy_is_sent_whose_token_would_outlast_the_record_of_its_path`, which
failed without the fix.
