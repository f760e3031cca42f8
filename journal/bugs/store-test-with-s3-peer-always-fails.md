# `kestrel store test DISK --with S3` failed a sound disk

**Fixed.**

**Found by:** an independent test of the fixes to early writes and stores' tests, by a model

**How it showed:** The steps that copy and delete failed, and five test files stayed at the disk. The other way round passed, unless the peer was a tape that archives at once.

**Cause:** A WebDAV store's test used its own driver for the peer, and so sent COPY and PROPFIND to a bucket. The bucket's test [held no file](distant-tape-always-fails-its-test.md) at a tape.

**Fix:** [Both tests share](../untried-steps.md) their copies, their holds at tape and their clearing up. Those go through the mover's own choice of driver.

**Cost:** None.

**Test:** `tests/drivers/test_s3.py`, `test_a_bucket_and_a_webdav_store_pass_with_each_other`.
