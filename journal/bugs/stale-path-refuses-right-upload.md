# After a killed `rucio upload` of other bytes, a sound one is listed and told that it failed

**Open.**

**Found by:** the fixes to uploads

**How it showed:** The rerun exited with 79, though its replica was available.

**Cause:** [The rule for claims](../claims-by-name.md) counts the dead job as a claimant until its URL has ended.

**Fix:** None was found. A dead job and a slow one have sent the same calls, and the slow one's claim is the rerun's, byte for byte. A wrong refusal costs a repeat, and a wrong success the file.

**Not taken:** Asking the store whether the old path is whole. It may have been deleted since its writer's own check.

**Test:** The tester's script.
