# A change of `upload.window` changed which uploads had been open at a restore

**Found by:** a reading of the code, by a model

**How it showed:** In a test, the window was shortened after a restore. An upload that the replaced catalogue might have confirmed was then given up,
which deletes its copy. With a longer window, a later upload that never arrived became a lost file.

**Cause:** An upload's start was worked out from its end and today's window.

**Fix:** The restore records the uploads that are open, in `restored_uploads` (migration 0275). An import, which replaces no catalogue, records none.

**Cost:** A statement more when uploads end, and one in the restore that grows with the open uploads.

**Test:** `tests/transfers/test_upload_safety.py`, `test_a_new_window_does_not_change_which_uploads_were_open_at_a_restore`. It failed without the fix.
