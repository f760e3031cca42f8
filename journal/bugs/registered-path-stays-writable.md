# A path that a client can still write is registered

**Fixed.**

**Found by:** an independent test of losses, by a model

**How it showed:** An uploader registered its upload's old path, and then replaced that locked last copy with the old URL.

**Cause:** Registration took any path.

**Fix:** It refuses one that has the form of a client's path, or lies beneath one. The rescue copies such bytes to a new path. Only `kestrel recover` takes one, once the replaced catalogue shows that its URL has ended.

**Cost:** Such a file must be renamed first.

**Test:** `tests/transfers/test_clients_paths.py`, `test_it_cannot_be_registered`. It failed without the fix.
