# A restore hid packed files

**Found by:** a model that tested 0.6

**How it showed:** After a restore of a database that sorts in English, packed files were not found by name, and their names took other bytes.

**Cause:** Packs are cut in their database's order, and a restore always loads into one that sorts by bytes.

**Fix:** A restore cuts anew the packs of each scope that is out of order, as PostgreSQL builds its own indexes anew. So should a second restore of a catalogue that 0.6 restored, which was not tried.

`COLLATE "C"` on the names was weighed. It needs every index of names built again, which no migration may take the time for, and the packs that exist would still have to be cut anew.
By the code, a catalogue that is moved into another order without `kestrel restore`, as by `pg_dump` or a new glibc, is not mended.

**Cost:** A restore reads each pack's names and each block's values once more. That was not timed.

**Test:** `tests/catalogue/test_restored_order.py`.

A second reader saw that the later dumps, with which a restore only compares, were left out. They are now treated alike.
