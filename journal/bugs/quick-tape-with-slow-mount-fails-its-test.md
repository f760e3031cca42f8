# A tape that archives at once and mounts slowly fails its test

**Known issue (stuck or slow).** So does a tape that archives a file within moments and takes over 30 s to stage it.

**Open.**

**Found by:** an independent test of the fixes to early writes and stores' tests, by a model

**How it shows:** A sound stand-in archives each file before the next request, and takes 45 s to mount. It fails `kestrel store test`, and so gets no rules. With 5 s it passes.

**Cause:** [The test stages its file](distant-tape-always-fails-its-test.md), but waits only 30 s for that.

**Tried:** Nothing, for lack of time.

**Test:** `tests/known/trials/quick-tape-with-slow-mount-fails-its-test.py`.
