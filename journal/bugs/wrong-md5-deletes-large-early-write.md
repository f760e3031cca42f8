# A wrong MD5 deletes a large early write

**Known issue (loss).** A wrong MD5 does so at any store, for a file over `verify.read_directly`.

**Open.**

**Found by:** an independent test of the fixes to early writes and stores' tests, by a model

**How it shows:** As [with any wrong figure before](wrong-figure-deletes-early-write.md), at a healthy disk, for a file over `verify.read_directly`.

**Cause:** The look before a registration asks only for such a file's adler32.

**Weighed:** Reading it in the look. Rucio's client states an MD5 in every upload, so each large `--register-after-upload` would be read twice, and wait up to 20 s more. Files that take longer would still be deleted. Not tried.

**Test:** `tests/known/trials/wrong-md5-deletes-large-early-write.py`.
