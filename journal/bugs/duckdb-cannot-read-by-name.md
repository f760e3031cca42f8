# DuckDB could not read by `kestrel://`

**Found by:** a model that tested 0.6

**How it showed:** It raised that `modified()` is not implemented.

**Cause:** That was inherited from fsspec, as were `mkdir` and `rmdir`, which reported success.

**Fix:** `created` and `modified` answer, and every change is refused.

**Cost:** None.

**Test:** `tests/cli/test_filesystem.py`, `test_a_file_has_a_date_and_no_change_reports_success`.
