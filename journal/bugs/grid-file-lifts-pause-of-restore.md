# A grid file resumed deletion after a restore or an import

**Found by:** an independent test of the operator's tools, by a model, as a lead.

**How it showed:** The manual has the operator apply the grid file after a restore. One with `deletion.paused = false`
resumed deletion before `kestrel recover`. One that listed all settings also reset `deletion.restored_at`, which keeps older
dark files from being cleaned up.

**Cause:** The file states a standing wish, and was taken for a decision about this restore.

**Fix:** Once there has been a restore or an import, applying a file leaves the pause and the two times as they are, says so,
and makes the other changes. Refusing the file would have stopped the manual's step, and `kestrel up --grid`.

**Cost:** In such a cluster a file cannot end a later pause either, since the catalogue does not keep why deletion is paused.

**Test:** `audit/test_import_again.py`, `test_a_grid_file_lifts_no_pause_of_an_import_or_a_restore`, which failed without the
fix.
