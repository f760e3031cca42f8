# Registered files were taken off a store's reported free space

**Found by:** an independent test of the connectors, by a model

**How it showed:** After `kestrel register`, a store with 2 MB free refused uploads.

**Cause:** The capacity was fixed at the report's first reading, and adoption raised only what was used.

**Fix:** Adopted bytes are added to the reported capacity, unless a newer report has been taken. That is a second transaction, since
stores and files lie on different sides of the catalogue's seam.

**Cost:** Each registration at a reporting store makes processes load the grid. A crash between the two leaves that batch counted until
the next report.

**Test:** `tests/transfers/test_space_reports.py`, `test_files_that_are_registered_where_they_lie_take_no_reported_space`. It failed
without the fix, and the reproducing script no longer shows the bug.
