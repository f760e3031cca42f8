# The reaper deleted a link's target if ten other adopted files had its content

**Found by:** an independent test of the fixes to deletion and erasure, by a model

**How it showed:** A registered link was left with no bytes, and its rule OK.

**Cause:** The list of possible twins was cut at ten, and the reaper took it for whole.

**Fix:** The list says whether it is whole, and a path is left unless it is. It now holds 100.

**Cost:** With more such files at a store, their paths are left to the site. Up to 300 requests for a deletion.

**Test:** `tests/audit/test_sites_files.py`, `test_a_path_stays_if_not_all_its_possible_twins_are_known`. Seen to fail without the
fix. The reproducing script is clean.
