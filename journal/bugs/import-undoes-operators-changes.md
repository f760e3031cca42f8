# A repeated import undid an attribute, a lowered limit and a detachment

**Found by:** an independent test of clients and the operator's tools, by a model.

**How it showed:** With nothing changed in Rucio, the repeat put all three back and exited with 0.

**Cause:** Two values cannot say which side has changed.

**Fix:** The catalogue keeps each attribute and limit as an import last took it. A repeat follows Rucio only while Kestrel still
has that value, and otherwise reports the difference. A member whose detachment is in the history is reported and left out.

**Cost:** A table, and one more call for each value and for each 500 members. A detachment older than `history.keep` is not known.
Imports by 0.2 kept no values, which had [its own fix](import-of-0.2-undoes-changes.md).

**Test:** `audit/test_import_again.py`, `test_a_repeat_reports_what_was_changed_here_and_follows_what_was_changed_there`, which
failed without the fix. Rucio is a mock there.
