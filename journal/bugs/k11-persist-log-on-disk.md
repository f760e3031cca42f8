# XRootD deletes finished files after a power cut, if the log of `ofs.persist` is on a disk

**Covered by another fix, by argument.**

**Found by:** the simulated power cut in [the design of sealing](../sealing.md#traps)

**How it showed:** The restart deleted a whole file as unfinished.

**Cause:** XRootD does not sync the removal of a file's entry, so that is lost within the kernel's write-back time.

**Fix:** That time is the one that `settling` covers, and `deploy/kestrel-checksum` syncs the log before it answers. So such a file was confirmed only on the strength of a second unsynced copy, which [no longer counts](k01-two-power-cuts-lose-upload.md).

**Test:** None with XRootD's own log. The loss is that of the case `missing` in `test_a_guard_goes_to_a_store_that_syncs_and_outlives_power_cuts_everywhere`.
