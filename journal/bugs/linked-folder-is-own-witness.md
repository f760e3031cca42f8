# A sole replica was deleted as its own dark copy

**Found by:** an independent test of deletion, by a model

**How it showed:** A dump listed it through a linked folder too. That path was adopted as a leftover, and deleted.

**Cause:** Two paths at one store were taken for two files.

**Fix:** `catalogue/copies/twins.py` finds the replicas that a path may be another name of. Such a dark file is held, and even an
approval takes it only if the store gives the two different sizes or dates. The reaper asks the same before it deletes at a store
where the file has an adopted path, and leaves a doubtful one to the audit.

**Cost:** A true copy with the same date, to the second, must be removed by the site.

**Test:** `tests/audit/test_dark_evidence.py`, `test_a_replica_that_shows_through_a_linked_folder_stays`,
`test_the_reaper_deletes_no_leftover_that_may_be_its_own_witness`. Seen to fail without the fix. The reproducing script is clean. Its
store is quiet, so the fix of `known-N9-one-list-twice` alone would now hold the file. A copy in which the operator approves all
that is held is clean too.
