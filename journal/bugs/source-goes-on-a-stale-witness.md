# An unregistered write was deleted although its copy had been lost or had rotted

**Fixed.** Only the missed pause was ever released.

**Found by:** its author's reading, and then a test of [unregistered writes](../writes-are-sources.md), both by models

**How it showed:** A write was registered, and its store refused its deletion. Its copy was then lost, and a later try deleted the only good bytes.
They also went if the copy was declared bad during its check, or had rotted behind a cached checksum.

**Cause:** The witness was asked only for its checksum, and only once. The path then became loose, and the sweeper deletes those with no witness.
Nor did the sweeper ask whether a cell that is cut off had missed a pause of deletion.

**Fix:** The verifier deletes a write itself, right after its witness has passed and a commit has found that still listed. Its record stays until then, so each try begins anew.
The witness is read, unless it is large and was checked in the last three minutes. A tape vouches only for a write at the same store. The verifier and the sweeper both ask for a pause as the reaper does.

**Cost:** Where a store keeps refusing the deletion, the witness is read once an hour. A write whose file is by then only on another store's tape is left to the audit.

**Test:** `test_a_source_stays_if_its_copy_is_lost_after_a_deletion_that_failed` and the three after it.
