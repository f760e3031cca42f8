# After a restore, an older namesake took a newer file's only copy

**Found by:** an independent test of earlier leads, by a model

**How it showed:** One dump gave it to a lost file with the same bytes, whose erasure then deleted it.

**Cause:** Adoption on one sighting needed only the lost file's name somewhere in the path, and came before the holds.

**Fix:** It needs the whole name. A path that Kestrel wrote must have the lost file's id, and any other must be newer than its
store and the last restore, import or refusal. All else takes the way of two dumps and the holds.

**Cost:** A lost file whose copy has another name is recovered later.

**Test:** `tests/audit/test_dark_evidence.py`, `test_a_lost_file_does_not_take_a_namesake_that_is_newer_than_the_backup`. Seen to
fail without the fix. The reproducing script is clean.
