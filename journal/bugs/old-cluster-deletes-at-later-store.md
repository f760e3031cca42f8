# An old cluster can delete at a store that its backup had closed to deletion, or lacked

**Found by** an independent test by a model, with two running clusters over the same folders.

**How it showed.** A store was closed to deletion in the backup, and opened later. After a restore into a new cluster, an erasure in the old one deleted a last copy there. By reading, the same holds for a store that was added after the backup.

**Cause.** Only the markers of stores that the backup has open for deletion were replaced. The new cluster may not remove a folder at the others, and does not know a later store's marker.

**Fixed.** The new cluster leaves a notice wherever it may write, and a notice at any store stops the old one at all. See [the markers](../markers.md#claiming-the-stores).

**Tests.** `tests/audit/test_renewed_markers.py`, and `tests/launcher/test_two_clusters.py` on real processes.
