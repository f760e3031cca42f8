# The read-back of tape uploads held the buffer idle, and stalled everybody's recalls

**Found by:** an independent test of the fixes to uploads, by a model

**How it showed:** 40 uploads left a buffer of two files before their settling was over. They were read back at one bufferful a minute, and
a user's rule for 40 old files got one in 90 s.

**Cause:** A wait for a recall counted as a failure, so its task backed off to a minute while the files that had arrived lay pinned and unread. That code was
made for rare rescues, and [now carries every such upload](early-tape-upload-never-read.md). Nothing bounded its requests but the worker's room.

**Fix:** The wait is no failure. The task comes back after a quarter of the time since a file at that store was last done with: half a second at least, longer
if many are open, and 30 s at most. Only a recall that fails backs off. A verifier keeps at most 500 requests open at a store. A file that arrives between
the look and the poll used to be taken for evicted and asked for again, so it is now looked at once more.

**Cost:** More looks at a store while files arrive. It is still one request a file, and other recalls queue behind up to 500 of them.

**Test:** `tests/transfers/test_read_backs.py`, the first two and the last. They failed without the fix.
