# A paused mover's late copy stayed dark if that mover died

**Found by:** the project's own review

**How it showed:** It was admitted in the documents.

**Cause:** Only the mover that had sent the copy looked for its bytes. An attempt on an absent data server was forgotten after one
DELETE.

**Fix:** See [hung-source-leaves-dark-copies](hung-source-leaves-dark-copies.md). Where a data server may be away, a path whose
DELETE found nothing is watched for `verify.patience`. A mover sends a copy only within 10 minutes of asking for its path, and looks at the
time after its tokens are signed. A path that is given up is watched for those minutes longer than a token lives, so no token outlasts its record.

**Cost:** As there, and 10 minutes more of watching. A copy that is held up for longer gets a new path.

**Test:** `tests/transfers/test_loose_paths.py`, `test_a_copy_that_its_store_makes_long_after_it_was_given_up_is_deleted`. The
table that it looks at is new, so it cannot run without the fix. And `test_a_mover_sends_no_copy_whose_token_would_outlast_the_record_of_its_path`,
which failed without it. It replaces an expected failure that called the driver with no mover.
