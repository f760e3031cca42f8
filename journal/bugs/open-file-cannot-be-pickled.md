# An open `kestrel://` file could not be pickled

**Found by:** a model that tested 0.6

**How it showed:** That, and `blockcache::kestrel://`, raised `TypeError`.

**Cause:** fsspec passes `size` to `_open`, which passed its own as well.

**Fix:** `_open` takes it, and goes by the catalogue's.

**Cost:** None.

**Test:** `tests/cli/test_filesystem.py`, `test_an_open_file_is_pickled_and_cached_in_blocks`.
