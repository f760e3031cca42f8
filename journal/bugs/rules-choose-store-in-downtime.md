# After one cell's outage, new rules choose a store that is in downtime, and are stuck until it ends

**Found by** an independent test of several cells, by a model.

**How it showed.** After an outage of cell 0, 9 of 20 rules for `A|B` chose A at the start of its downtime.

**Cause.** The API planned by cell 0's clock, and a store turned that into a date by the gaps of the rule's cell.

**Fix.** Planning, revisions and the judging of room take the time of the transaction's cell.

**Cost.** None.

**Test.** `tests/cells/test_clocks_apart.py`: `test_a_rule_in_another_cell_keeps_off_a_store_in_downtime`.
