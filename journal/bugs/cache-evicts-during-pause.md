# A cache evicted while deletion was paused

**Found by:** an independent test of deletion, by a model

**How it showed:** A copy that wanted room had a replica evicted, which went at the resume.

**Cause:** `make_room` did not look at the pause.

**Fix:** It evicts nothing then, and the waiting copy says why.

**Cost:** Copies to a full cache wait for the resume.

**Test:** `tests/transfers/test_space.py`, `test_a_cache_evicts_nothing_while_deletion_is_paused`. Seen to fail without the fix.
The reproducing script is clean.
