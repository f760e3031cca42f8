# The checksum program vouched for a file whose write-back had failed

**Fixed.** Version 0.6 has the bug.

**Found by** a model that tested 0.6 on its own processes.

**How it showed.** Its first run failed, the second printed the right sum, and the upload was confirmed.

**Cause.** The second run summed the page cache, and had nothing left to sync.

**Fix.** The program syncs, drops the file's pages, and sums what the disk gives back. **Each site must install it again.**

**Cost.** Each checksum reads the disk, also just after a write.

**Test.** Only the finder's script, on ext4 over a thin volume, which needs root. No test in the suite makes a real write-back fail.
