# The target of a registered link was cleaned up as dark

**Found by:** an independent test of earlier leads, by a model

**How it showed:** The only, locked copy went, with no witness.

**Cause:** A dark file was tied to a registered one only by name or path.

**Fix:** Adopted paths are indexed by size and checksum. A dark file with such content is treated as in
`linked-folder-is-own-witness`, and so is a spare replica that another file's may be a link to.

**Cost:** The migration rewrites `claimed_paths`, which gains an index. A dark file with the content of 100 or more adopted files
at its store is never deleted.

**Test:** `tests/audit/test_dark_evidence.py`, `test_the_target_of_a_registered_link_stays_and_a_true_copy_goes_on_approval`. Seen
to fail without the fix. The reproducing script is clean. Its store is quiet, so the fix of `known-N9-one-list-twice` alone would now
hold the file. A copy in which the operator approves all that is held is clean too.
