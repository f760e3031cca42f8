# `fs.get` left a damaged file

**Found by:** a model that tested 0.6

**How it showed:** Wrong bytes stayed under the local name, and the good copy was never tried.

**Cause:** fsspec's `get_file` copies block by block to the final name.

**Fix:** `get_file` reads the whole file into a temporary one, from any copy, and renames it once it has passed.

**Cost:** A `get` into an open file goes through a temporary file.

**Test:** `tests/cli/test_filesystem.py`, `test_get_delivers_only_checked_bytes`.
