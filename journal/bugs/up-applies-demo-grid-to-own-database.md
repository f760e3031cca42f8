# `up --database-url` in a new folder applied the demo grid to a live catalogue

**Found by:** an independent test of the operator's tools, by a model

**How it showed:** It gained stand-in stores, and a scope and root's limits changed.

**Cause:** The demo grid was a change whenever the folder was new.

**Fix:** It only ever founds a catalogue. The new folder still starts its stand-ins, which nothing uses, and its password for root
is not the catalogue's.

**Cost:** None.

**Test:** `tests/launcher/test_up.py`, `test_a_new_folder_applies_no_grid_to_a_catalogue_that_exists`. It failed without the fix.
The reproducing script now exits with 0.
