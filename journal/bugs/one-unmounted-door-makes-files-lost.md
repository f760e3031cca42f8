# One door without its mount made files lost, and deletions seem done

**Found by:** an independent test of storage, by a model

**How it showed:** Behind a balancer, over 20 of 200 sound files were condemned, and over 40 deletions that did nothing were
recorded.

**Cause:** The marker was seen over one pooled connection, and the 404s came over others.

**Fix:** At the kinds whose doors may have a mount each (`xrootd`, `storm`, `other`, none), the marker and the request after it go
over one connection that nothing else uses meanwhile.

**Cost:** There each check is two requests, and a process may open 64 more connections to a store. A proxy that spreads the
requests of one connection, or a server that closes it after each, defeats this.

**Test:** `tests/audit/test_looks.py`, `test_a_door_that_has_lost_its_mount_makes_no_file_lost`,
`test_a_door_that_has_lost_its_mount_deletes_nothing`. Seen to fail without the fix. The reproducing script is clean.
