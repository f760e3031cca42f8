# `rucio replica list file --missing` left out copies that had not begun

**Found by:** an independent test of the connectors, by a model.

**How it showed:** With a rule stuck at 0 of 5 files, the command listed nothing and exited with 0, so the copy seemed whole.

**Cause:** Rucio makes a replica with each lock, and Kestrel only when bytes start to move.

**Fix:** With `all_states`, a lock that has no replica is shown as `COPYING`, with no URL. If the file is lost it is shown as
`UNAVAILABLE`, since the dashboard takes `COPYING` to mean that the file is on its way.

**Cost:** One more statement for each page of a look-up with `all_states`.

**Test:** `rucio/test_daily_work.py`, `test_a_copy_that_is_wanted_and_not_begun_is_listed_as_missing`, which failed without the
fix. The reproducing script is clean.
