# `kestrel apply` refused a grid file with a `standin` table

**Found by:** an independent test of the operator's tools, by a model

**How it showed:** The file that had founded the cluster was refused.

**Cause:** The store's host was compared with a URL that the entry did not have.

**Fix:** It is compared only if the entry has one.

**Cost:** None.

**Test:** `tests/api/test_operators_changes.py`, `test_a_grid_file_with_a_stand_ins_table_can_be_applied_again`. It failed without
the fix. The reproducing script now exits with 0.
