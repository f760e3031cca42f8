# An undo window ran on while a part's cell was down

**Found by:** an independent test of changes across cells, by a model.

**How it showed:** Over 50 undos were told to try again. The erasure was final as soon as the cell was back.

**Cause:** An undo needs every part, and only the home's clock counted.

**Fix:** The home records the absences of its parts' cells, and adds them to the window. See [the decision](../waits-across-cells.md).

**Cost:** Each expirer reads the cells in which its own has parts every 2 s.

**Test:** `cells/test_waits.py`, `test_each_outage_of_a_cell_that_its_owner_needs_is_added_once`. It failed without the fix.
