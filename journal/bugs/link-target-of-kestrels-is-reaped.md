# An uploaded file was deleted from under a registered link

**Found by** an independent test of erasure and deletion, by a model.

**How it showed.** A site linked to an uploaded file, and registered the link. The first file moved away, and the second had no bytes left.

**Cause.** Twins were sought only if the doomed file itself had an adopted replica at that store.

**Fix.** The [last look](../last-look.md) seeks them for every path.

**Cost.** One batched look into an index for each deletion. With several cells, deletions near a store that has ever adopted a file need every cell, and all others need cell 0.

**Test.** `tests/audit/test_last_look.py`, `test_the_reaper_leaves_the_target_of_a_registered_link`.
