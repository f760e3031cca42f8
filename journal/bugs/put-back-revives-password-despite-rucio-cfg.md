# A put-back catalogue revived root's first password, though `rucio.cfg` had a newer one

**Fixed.**

**Found by:** an independent test of the fixes to restores and the upgrade, by a model

**How it showed:** The disk went back to before the change, and a still older dump was restored. The first password signed in, and that of `rucio.cfg` did not.

**Cause:** [The earlier fix](restore-revives-roots-first-password.md) heeded `rucio.cfg` only where the backup showed that the catalogue had gone back.

**Fix:** It is always heeded: root then gets a new password.

**Cost:** None.

**Test:** `test_a_password_that_only_the_clusters_folder_shows_as_given_up_stays_out` in `tests/launcher/test_roots_password.py`, which failed without the fix. The find's script passes, on one cell and on three.
