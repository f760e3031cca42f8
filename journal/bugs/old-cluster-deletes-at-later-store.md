# An old cluster can delete at a store that its backup had closed to deletion, or lacked

**Found by** a tester, with two running clusters over the same folders.

**How it showed.** A store was closed to deletion in the backup, and opened later. After a restore into a new cluster, an erasure in the old one deleted a last copy there. By reading, the same holds for a store that was added after the backup.

**Cause.** Only the markers of stores that the backup has open for deletion are replaced. The new cluster may not remove a folder at the others, and does not know a later store's marker.

**Open.** The manual now says so. One way out: the new cluster leaves a folder that says "replaced" beside each marker that it removes, and a cluster that finds one for its own marker, at any store, pauses all deletion. That was not tried.

**Test.** `test_nor_at_a_store_that_was_opened_for_deletion_after_the_backup` in `tests/audit/test_renewed_markers.py`, which is expected to fail.
