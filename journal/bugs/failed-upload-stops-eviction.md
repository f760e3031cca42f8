# One refused upload kept a full cache from evicting

**Found by** an independent test of the fixes to caches and markers, by a model.

**How it showed.** A rule for 1 MB stayed stuck beside 4 MB that no rule wanted, after an upload of 5 MB had been refused. [An earlier fix](huge-file-keeps-cache-empty.md) had bred this.

**Cause.** The mover compared what the cache had held with its books, which count bytes that are only on their way.

**Fix.** It compares the bytes that are written.

**Cost.** None.

**Test.** `test_an_upload_that_has_no_bytes_there_does_not_keep_a_cache_from_evicting` in `tests/transfers/test_cache_room.py`.
