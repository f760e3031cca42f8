# `kestrel apply` made changes that it had not shown

**Found by:** an independent test of the operator's tools, by a model, as a lead.

**How it showed:** A right that was taken away while the question stood at the terminal was given back.

**Cause:** The difference was worked out anew after the answer.

**Fix:** The command sends the changes that it showed, and the transaction is refused if it would make any other.

**Cost:** None.

**Test:** `api/test_apply.py`, `test_only_the_changes_that_were_agreed_are_made`, which failed without the fix. The command's side
has no test.
