# With several cells, a rule goes to and fro between two full stores, and never tries the empty third

**Fixed.**

**Found by:** an independent test of placement, by a model

**How it showed:** A rule for `B|C|D`, whose files were in another cell than its home, went to and fro between the full B and C.

**Cause:** Only the cell whose copy is refused knows of it, and the home makes the plan.

**Fix:** The room for a rule that is leaving a store goes by what each of its parts has learnt.

**Cost:** None. Such a plan needed those cells already.

**Test:** `tests/cells/test_room.py`, `test_a_rule_does_not_move_to_a_store_that_has_refused_its_files_cell`. It failed without the fix.
