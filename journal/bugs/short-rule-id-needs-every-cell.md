# While any cell is away, the short rule ids that the commands print do not work

**Fixed.**

**Found by:** an independent test of the clients, by a model.

**How it showed:** With an empty cell stopped, the `kestrel rule wait` that `kestrel rule add` had just printed failed after 61 s.

**Cause:** Every cell had to answer before an id was completed.

**Fix:** A match of 12 digits or more among the cells that answer is enough. Fewer digits, or no match, still need all.

**Cost:** If the absent cell has a rule with the same 12 digits, that is not noticed. With ten million rules there, the chance is 1 in 28 million.

**Test:** `tests/cells/test_absent_cell.py`, `test_the_short_id_that_commands_print_needs_only_its_own_cell`. It failed without the fix.
