# No import could exit with 0 once both systems had made a copy

**Found by:** an independent test of the clients, by a model

**How it showed:** Each such replica was reported as a duplicate, for ever.

**Cause:** The import registered Rucio's path, where Kestrel had its own.

**Fix:** A file that Kestrel lists at that store, with the same size and checksum, counts as imported.

**Cost:** One look-up for each batch.

**Test:** `tests/audit/test_import_again.py`, `test_a_copy_that_both_have_made_is_no_problem`. It failed without the fix. The
reproducing script now exits with 0.
