# A write that was only begun took its file's whole room, past the capacity

**Fixed.**

**Found by** an independent [record of calls](../record-check/COVERAGE.md), by a model, with seed 2508.

**How it showed.** An S3 store of 900,000 bytes was shown with 907,166 in use, for under two seconds.

**Cause.** Two uploads had failed 40 s before, when the answer to the start of a multipart write was lost. Their final paths were watched as loose.
S3's driver shows such a write as a file of no bytes. The sweeper listed each for deletion at its file's whole size, though others had taken that room.

The record does not show the sweeper's step. It shows that `used_bytes` rose by 31,582 more than all events explain, which is the size of those two files to the byte,
and that each had one deletion more than its client's path needed, 0.2 s later.

**Fix.** A path of Kestrel's own at which the sweeper finds no bytes takes no room, like what a failed copy leaves empty. It is deleted as before.
A client's path still does: it may be being written, and the same mark makes its deletion wait for a fresh reading of the witness.
[Bytes that really land late](late-bytes-pass-capacity.md) do too.

**Cost.** None.

**Test.** `tests/transfers/test_loose_paths.py`, `test_a_write_that_was_only_begun_takes_no_room_and_is_deleted`. It failed without the fix.
