# A store that had been a cluster with a bare server never repaired a replica again

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** After its kind was changed to `xrootd`, missing replicas stayed listed, with their rules OK and no warning. An earlier fix had bred this.

**Cause.** The guard read the record of servers at any kind of store, and only a cluster's is kept up.

**Fix.** `Store.lost_markers` is the one reader of that record for such guards, and is empty at other kinds.

**Cost.** None.

**Test.** `test_nothing_is_written_off_while_a_server_has_lost_its_marker` in `tests/audit/test_write_offs.py`.
