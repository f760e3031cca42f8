# A read-only XRootD's lost replica stayed available

**Found by:** an independent test of the fixes to uploads, by a model

It is the same bug as [read-only-xrootd-never-repaired](read-only-xrootd-never-repaired.md), which has the cause, the fix and the test.
Since that fix the loss is believed after `verify.patience`, a day. So this reproducing script, which watches for 40 s, still exits 1.
A copy of it that sets the patience to 10 s exited 0.
