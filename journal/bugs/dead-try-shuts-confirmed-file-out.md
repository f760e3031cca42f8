# After a lost cell, a dead try in the backup shuts a confirmed file out of its name

**Fixed.**

**Found by:** an independent test of restores, by a model

**How it showed:** The try became a lost file that had never existed, and each `kestrel recover` refused the confirmed one.

**Cause:** An upload that is open at a restore may have been confirmed, so nothing could free its name.

**Fix:** A dark file at a sealed path of a later file of that name proves that the try was given up. Recovery then ends the try, if no store has ever shown its bytes and none does now.

**Cost:** The recovered file is in no dataset, like any that comes back as a dark file.

**Test:** `tests/launcher/test_recovered_uploads.py`, `test_only_a_later_files_sealed_path_takes_the_name_of_a_dead_try`. It failed without the fix.
