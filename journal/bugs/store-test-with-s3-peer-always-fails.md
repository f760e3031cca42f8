# `kestrel store test DISK --with S3` fails a sound disk

**Known issue (stuck or slow).** `kestrel store test` fails a sound WebDAV store if `--with` names an S3 store, and leaves its test files. It then gets no new rules until it has passed with another peer.

**Open.**

**Found by:** an independent test of the fixes to early writes and stores' tests, by a model

**How it shows:** The steps that copy and delete fail, and five test files stay at the disk. The other way round passes, unless the peer is a tape that archives at once.

**Cause:** A WebDAV store's test uses its own driver for the peer, and so sends COPY and PROPFIND to a bucket. The bucket's test [holds no file](distant-tape-always-fails-its-test.md) at a tape.

**Tried:** Nothing, for lack of time.

**Test:** `tests/known/trials/store-test-with-s3-peer-always-fails.py`.
