# dCache's `TAPE` was believed of a file that was only on a write pool

**Found by:** an independent test of earlier leads, by a model

**How it showed:** Behind a proxy that answers as dCache's source does, a failed archival counted, and the disk copy was deleted.

**Cause:** dCache says NEARLINE of any file that is in no read link.

**Fix:** At that kind, a new or rescued replica that shows as `TAPE` is brought online, and counts only at `DISK_AND_TAPE`.
An adopted file is listed at its word, but is no witness until it has been seen so too. No real dCache was run.

**Cost:** One recall for a file that left the buffer before the verifier looked. One for each adopted file whose last other copy is deleted.

**Test:** `tests/audit/test_write_offs.py`, `test_a_dcache_that_says_tape_is_believed_only_of_a_file_that_is_online_too`. Seen to
fail without the fix. The reproducing script is clean.
For adopted files, `test_a_file_adopted_at_a_dcache_is_no_witness_until_it_was_seen_online_and_on_tape`, which failed without that part.
