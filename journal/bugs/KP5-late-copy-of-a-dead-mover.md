# A paused mover's late copy stayed dark if that mover died

**Found by:** the project's own review

**How it showed:** It was admitted in the documents.

**Cause:** Only the mover that had sent the copy looked for its bytes. An attempt on an absent data server was forgotten after one
DELETE.

**Fix:** See [hung-source-leaves-dark-copies](hung-source-leaves-dark-copies.md). Where a data server may be away, a path whose
DELETE found nothing is watched for `verify.patience`. A mover that is paused for over an hour, sends its copy and then dies still
leaves it to the audit.

**Cost:** As there.

**Test:** `tests/transfers/test_loose_paths.py`, `test_a_copy_that_its_store_makes_long_after_it_was_given_up_is_deleted`. The
table that it looks at is new, so it cannot run without the fix.
