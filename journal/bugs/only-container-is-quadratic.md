# A catalogue's only container could not be shown or given a rule

**Found by:** an independent test at scale, by a model

**How it showed:** At 90,000 datasets each such call was cut off after 20 s.

**Cause:** With one parent in the statistics, the planner read all of the index on (child, parent) for each look-up by parent.

**Fix:** That index has the child alone.

**Cost:** Going upwards now reads the table too. The migration builds the index again.

**Test:** `tests/catalogue/test_wide_containers.py`, `test_the_only_container_is_not_walked_by_the_index_of_children`. The reproducing
script no longer shows the bug.
The test that is named was seen to fail with the fix taken out.
